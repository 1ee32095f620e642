# shellcheck shell=bash
# Machines as network namespaces. The present namespace routes between them.

declare -A address_of=()

start_network() {
  mount -t tmpfs run /run
  ip link set lo up
  ip address add 10.9.0.1/32 dev lo
  echo 1 >/proc/sys/net/ipv4/ip_forward
  # From Linux 6.1, each machine can have a table of connections of its own.
  local tables=/proc/sys/net/ipv4/tcp_child_ehash_entries
  if [[ -f $tables ]]; then echo 32768 >"$tables"; fi
  nft 'add table ip router; add chain ip router forward { type filter hook forward priority 0; }'
}

# on MACHINE COMMAND...
on() { ip netns exec "$@"; }

add_machine() {
  address_of[$1]=10.9.1.$((${#address_of[@]} + 1))
  ip netns add "$1"
  ip link add "$1" up type veth peer uplink netns "$1"
  # Some systems answer ARP only for the addresses of the link that it came on.
  ip address add 10.9.0.1/32 dev "$1"
  ip route add "${address_of[$1]}" dev "$1"
  on "$1" ip link set lo up
  on "$1" ip link set uplink up
  on "$1" ip address add "${address_of[$1]}" dev uplink
  on "$1" ip route add default via 10.9.0.1 dev uplink onlink
}

# limit_packets MACHINE PER_SECOND: drops what is over, both ways together, after a burst of a tenth of a second.
limit_packets() {
  nft "add limit ip router $1 { rate over $2/second burst $(($2 / 10)) packets; }"
  nft "add rule ip router forward iif $1 limit name $1 drop"
  nft "add rule ip router forward oif $1 limit name $1 drop"
}

# queue_packets MACHINE PER_SECOND: the same limit behind a queue of one second. The kernel's queues count
# bytes, so each packet is given an overhead that dwarfs its size.
queue_packets() {
  local size=20000
  local rate=$(($2 * size))
  ip link add "q$1" up txqueuelen 10000 type ifb
  tc -batch - <<END
qdisc add dev q$1 root stab overhead $((size - 400)) tbf rate ${rate}bps burst $((rate / 50)) limit $rate
qdisc add dev $1 clsact
filter add dev $1 ingress u32 match u32 0 0 action mirred egress redirect dev q$1
filter add dev $1 egress u32 match u32 0 0 action mirred egress redirect dev q$1
END
  give_a_core "$1"
}

# queue_bytes MACHINE PER_SECOND: limits each way by itself, behind a queue of one second.
queue_bytes() {
  ip link add "q$1" up txqueuelen 10000 type ifb
  tc -batch - <<END
qdisc add dev $1 root tbf rate $2bps burst 64k latency 1s
qdisc add dev q$1 root tbf rate $2bps burst 64k latency 1s
qdisc add dev $1 ingress
filter add dev $1 ingress u32 match u32 0 0 action mirred egress redirect dev q$1
END
}

# Without this, the work of all queues gathers on one core, which then drops packets.
give_a_core() {
  local core=$((${1//[^0-9]/} % $(nproc))) mask
  mask=$(printf %x $((1 << core % 32)))
  for (( ; core >= 32; core -= 32)); do mask+=,00000000; done
  unshare --mount sh -c "mount -t sysfs sys /sys && echo $mask >/sys/class/net/$1/queues/rx-0/rps_cpus"
  on "$1" sh -c "echo $mask >/sys/class/net/uplink/queues/rx-0/rps_cpus"
}
