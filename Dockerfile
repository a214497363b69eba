# docs/install.md says how to run this image.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make dist

FROM debian:bookworm-slim
# The certificates are for object stores and catalogs. Nodes trust each other by the cluster's own authority.
# Python is for users' functions.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates libstdc++6 python3 && rm -r /var/lib/apt/lists \
    && useradd --uid 7400 --user-group --home-dir /etc/braid braid \
    && install -d -o braid -g braid -m 700 /etc/braid /var/lib/braid
COPY --from=build /src/bin/dist/*/braid /usr/local/bin/
USER 7400
VOLUME ["/etc/braid", "/var/lib/braid"]
EXPOSE 7400
ENTRYPOINT ["braid"]
CMD ["node"]
