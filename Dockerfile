# One image for every role: docker run IMAGE meta|data|gateway FLAGS. See docs/deploy.md.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /output/photostore ./cmd/photostore && \
    mkdir -p /output/data /output/root/var && mkdir -m 1777 /output/root/var/tmp

FROM scratch
COPY --from=build /output/photostore /photostore
# A mirror verifies its HTTPS destination with these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /output/data /data
# Temporary files and a gateway's spool go to /var/tmp. A volume is writable also with a read-only root.
COPY --from=build /output/root /
USER 65532:65532
VOLUME /data /var/tmp
EXPOSE 9000
ENTRYPOINT ["/photostore"]
