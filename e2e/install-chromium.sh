#!/bin/sh
# Installs Chromium unless harness/browser.ts finds one: from apt as root, and otherwise
# as a download into e2e/node_modules.
set -eu
cd "$(dirname "$0")"
if node --import tsx --input-type=module --eval '
  const { chromiumPath } = await import("./harness/browser.ts");
  process.exit(chromiumPath ? 0 : 1);'; then
  exit 0
fi
if [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium iproute2
else
  npx @puppeteer/browsers install chrome@stable --path "$PWD/node_modules/.browsers"
fi
