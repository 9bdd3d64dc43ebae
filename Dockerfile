# The fetchmesh command, as a tracker by default. docs/deployment.md shows how to run it.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /fetchmesh ./cmd/fetchmesh

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /fetchmesh /fetchmesh
USER 65534:65534
EXPOSE 8080
ENTRYPOINT ["/fetchmesh"]
CMD ["tracker", "--listen", ":8080", "--log-format", "json"]
