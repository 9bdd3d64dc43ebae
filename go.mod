module github.com/fetchmesh/fetchmesh

go 1.26
