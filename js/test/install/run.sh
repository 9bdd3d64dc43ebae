#!/bin/sh
# Installs the package into fresh Vite React apps outside the checkout, from `npm pack`, from a git URL
# and beside wagmi, and runs install.test.ts on them. The installation needs the npm registry; the test
# then runs in a network namespace. It expects bin/fetchmesh and e2e/node_modules, as `make test-e2e` leaves them.
set -eu
root=$(cd "$(dirname "$0")/../../.." && pwd)
APPS_DIRECTORY=$(mktemp -d)
export APPS_DIRECTORY
trap 'rm -rf "$APPS_DIRECTORY"' EXIT
export npm_config_audit=false npm_config_fund=false npm_config_loglevel=error

# A repository of its own makes the git URL hold the working tree, with or without its last commit.
repository="$APPS_DIRECTORY/repository"
git init --quiet "$repository"
git -C "$root" --git-dir="$repository/.git" --work-tree="$root" add --all
git -C "$repository" -c user.name=test -c user.email=test@localhost commit --quiet --no-gpg-sign --message snapshot
# The README's own command, in a fresh clone.
git clone --quiet "$repository" "$APPS_DIRECTORY/clone"
pack_command=$(sed -n 's/.*tarball made by `\([^`]*\)`.*/\1/p' "$root/README.md")
(cd "$APPS_DIRECTORY/clone" && sh -c "$pack_command" >/dev/null && mv fetchmesh-*.tgz "$APPS_DIRECTORY")

cd "$APPS_DIRECTORY"
for app in tarball git wagmi; do
  npm exec --yes -- create-vite@9.4.2 "$app" --template react-ts --no-interactive >/dev/null
done
(cd tarball && npm install "$APPS_DIRECTORY"/fetchmesh-*.tgz)
(cd git && npm install "git+file://$repository")
wagmi_packages=$(cd "$root" && node -p "['viem', 'wagmi', '@tanstack/react-query'].map((name) => name + '@' + require(name + '/package.json').version).join(' ')")
(cd wagmi && npm install "$APPS_DIRECTORY"/fetchmesh-*.tgz $wagmi_packages)

cd "$root/e2e"
./isolate.sh node --import tsx --test --test-reporter=spec ../js/test/install/install.test.ts
