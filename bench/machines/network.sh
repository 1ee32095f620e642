# shellcheck shell=bash
# Machines as network namespaces. The present namespace routes between them.

declare -A address_of=()

start_network() {
  mount -t tmpfs run /run
  ip link set lo up
  ip address add 10.9.0.1/32 dev lo
  echo 1 >/proc/sys/net/ipv4/ip_forward
  nft 'add table ip router; add chain ip router forward { type filter hook forward priority 0; }'
}

# on MACHINE COMMAND...
on() { ip netns exec "$@"; }

add_machine() {
  address_of[$1]=10.9.1.$((${#address_of[@]} + 1))
  ip netns add "$1"
  ip link add "$1" up type veth peer uplink netns "$1"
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
