version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - revive
  exclusions:
    presets:
      # Unchecked errors of Close, Flush, os.Remove and the print functions.
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
