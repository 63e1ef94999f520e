# shellcheck shell=bash
# Sourced by a script whose first arguments are LOGKV and NODE_COUNT. It starts a cluster in which each
# sequencer and compute node has a network namespace of its own, inside one that reaches nothing else,
# and writes $directory/cluster.json. It needs Linux, root and iproute2.
set -euo pipefail
if [[ -z ${LOGKV_HAS_NAMESPACE:-} ]]; then
    LOGKV_HAS_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
fi
logkv=$1 node_count=$2
shift 2
core_count=$(nproc)
memory_kib=$(awk '/^MemTotal/ {print $2}' /proc/meminfo)
directory=$(mktemp -d /dev/shm/logkv-namespaces-XXXXXX)
trap 'kill -KILL $(jobs -p) 2> /dev/null || true; wait 2> /dev/null; rm -rf "$directory"' EXIT

mount -t tmpfs tmpfs /run
ip link set lo up
ip link add name bridge0 mtu 65000 type bridge
ip link set bridge0 up
# The bucket and the generator have the address 192.0.2.1. Every other host is known by the last
# number of its address: the sequencers are 2 and 3, and the nodes start at 11.
readonly HOST=192.0.2.1
ip address add $HOST/24 dev bridge0
mapfile -t nodes < <(seq 11 $((node_count + 10)))
for host in 2 3 "${nodes[@]}"; do
    ip netns add "host$host"
    ip link add name "port$host" mtu 65000 type veth peer name eth0 mtu 65000 netns "host$host"
    ip link set "port$host" master bridge0 up
    ip -n "host$host" address add "192.0.2.$host/24" dev eth0
    ip -n "host$host" link set eth0 up
    ip -n "host$host" link set lo up
done

unset "${!AWS_@}" {HTTP,HTTPS,ALL}_PROXY {http,https,all}_proxy
LOGKV_ADMIN_TOKEN=$(od -An -N24 -tx1 /dev/urandom | tr -d ' \n')
LOGKV_CLUSTER_SECRETS=$(od -An -N24 -tx1 /dev/urandom | tr -d ' \n')
export LOGKV_ADMIN_TOKEN LOGKV_CLUSTER_SECRETS LOGKV_ALLOW_PLAINTEXT=true LOGKV_BUCKET_URL=s3://logkv LOGKV_LOG=error
export AWS_ENDPOINT_URL=http://$HOST:7460 AWS_ALLOW_HTTP=true AWS_REGION=us-east-1
export AWS_ACCESS_KEY_ID=logkv AWS_SECRET_ACCESS_KEY=$LOGKV_ADMIN_TOKEN

# The threads and the memory are divided as by `logkv up`.
"$logkv" bucket --listen $HOST:7460 --data-dir "$directory/bucket" --threads $((core_count / 8 + 1)) >&2 &
for host in 2 3; do
    LOGKV_LOG=error,logkv_sequencer=info nsenter --net=/run/netns/host$host "$logkv" sequencer \
        --listen 192.0.2.$host:7470 --single-host --retention 30s --threads $((core_count / 8 + 1)) >&2 &
    # The first claims the first epoch.
    sleep 2
done
entries=
for host in "${nodes[@]}"; do
    address=192.0.2.$host
    nsenter --net="/run/netns/host$host" "$logkv" compute --listen "$address:7480" \
        --cache-dir "$directory/cache$host" --cache-size 4GiB \
        --threads $(((core_count * 3 / 4 + node_count - 1) / node_count)) \
        --memory-size $((memory_kib * 5 / 16 / node_count))KiB >&2 &
    entries+="${entries:+,}{\"url\": \"http://$address:7480\"}"
done
echo "{\"admin_token\": \"$LOGKV_ADMIN_TOKEN\", \"compute_nodes\": [$entries]}" > "$directory/cluster.json"
sleep 3
