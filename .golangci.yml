version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - depguard
    - revive
  settings:
    depguard:
      # The layers of docs/architecture.md: a package may import only those before it.
      rules:
        data-structures:
          files: ["**/internal/core/{transport,overlay,bootstrap,share,tree,store,election,lease,ledger,schedule,batch,priority,wire,record,compression}/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/driver$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/feed$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/network$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/display$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/replication$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        driver:
          files: ["**/internal/core/driver/*.go", "**/internal/core/streaming/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/feed$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/network$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/display$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/replication$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        feed:
          files: ["**/internal/core/feed/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/network$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/display$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/replication$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        network:
          files: ["**/internal/core/network/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/display$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/replication$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        display:
          files: ["**/internal/core/display/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/replication$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        replication:
          files: ["**/internal/core/replication/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/delivery$, desc: it is a later layer }
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        delivery:
          files: ["**/internal/core/delivery/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core/fetch$, desc: it is a later layer }
        provider:
          files: ["**/internal/provider/*.go", "!$test"]
          deny:
            - { pkg: github.com/fetchmesh/fetchmesh/internal/core$, desc: use package driver }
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
