# Needs Go and Node. Each target installs or builds everything else that it uses.

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
GO_MODULES := . $(patsubst %/go.mod,%,$(wildcard bench/go.mod))
DEMO_PAGE := examples/dashboard/page
ROOT_PACKAGES := node_modules/.package-lock.json
E2E_PACKAGES := e2e/node_modules/.package-lock.json

.PHONY: build build-cli build-package build-demo test test-short test-go test-js test-e2e test-install lint lint-go lint-js demo clean
# The browser tests run in real time, so they must not share the cores with another target.
.NOTPARALLEL:

build: build-cli build-package

build-cli:
	go build -o bin/fetchmesh ./cmd/fetchmesh

build-package: $(ROOT_PACKAGES)
	npm run --silent build

build-demo: build
	go build -o bin/dashboard ./examples/dashboard
	npx esbuild $(DEMO_PAGE)/main.tsx --bundle --minify --format=esm --log-level=warning --outdir=bin/dashboard-page
	cp $(DEMO_PAGE)/index.html $(DEMO_PAGE)/style.css dist/worker.js dist/fetchmesh.wasm bin/dashboard-page

# Pass flags as in `make demo DEMO_FLAGS='-peers 30 -open=false'`.
demo: build-demo
	bin/dashboard $(DEMO_FLAGS)

test: test-go test-js test-e2e test-install

# For use between edits: two seeds of each fault test, and no scenario, cluster or browser.
test-short: build-package
	go list -deps -test ./... >/dev/null
	e2e/isolate.sh go test -short $$(go list ./... | grep -Ev '/testbed/(acceptance|cluster|sim|swarm)$$')
	npm test

# The namespace has no route to a module proxy, so `go list` downloads the tests' dependencies first. Anvil is among the npm packages.
test-go: $(E2E_PACKAGES)
	for module in $(GO_MODULES); do \
		(cd $$module && go list -deps -test ./... >/dev/null && $(CURDIR)/e2e/isolate.sh go test -timeout 25m ./...) || exit 1; \
	done

test-js: build-package
	npm test

test-e2e: build-demo $(E2E_PACKAGES)
	e2e/install-chromium.sh
	cd e2e && npm test
	npm run test:browser

# It needs the npm registry, and enters the network namespace by itself.
test-install: build $(E2E_PACKAGES)
	e2e/install-chromium.sh
	npm run test:install

lint: lint-go lint-js

lint-go: $(GOLANGCI_LINT)
	for module in $(GO_MODULES); do (cd $$module && $(CURDIR)/$(GOLANGCI_LINT) run ./...) || exit 1; done
	GOOS=wasip1 GOARCH=wasm $(GOLANGCI_LINT) run ./cmd/wasm/...

# The demo imports the package's types from dist.
lint-js: build-package $(E2E_PACKAGES)
	npx eslint --max-warnings 0 .
	npx tsc -p tsconfig.json
	npx tsc -p e2e/tsconfig.json
	npx tsc -p $(DEMO_PAGE)/tsconfig.json
	npx tsc -p examples/wagmi/tsconfig.json

clean:
	rm -rf bin dist node_modules e2e/node_modules

$(ROOT_PACKAGES): package-lock.json
	npm ci --ignore-scripts

$(E2E_PACKAGES): e2e/package-lock.json
	cd e2e && npm ci

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
