# Build from the repository's root: docker build --file deploy/Dockerfile --tag logkv:0.6.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    cargo build --release --locked --bin logkv && cp target/release/logkv /logkv

# Has glibc and the system's certificate authorities, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /logkv /usr/local/bin/logkv
USER 65532:65532
WORKDIR /home/nonroot
# Sequencer, sequencer metrics, and compute node.
EXPOSE 7470 7471 7480
ENTRYPOINT ["logkv"]
CMD ["--help"]
