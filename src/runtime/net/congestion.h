// A socket's congestion control. Without BBR, both calls change nothing and give false.
#pragma once

namespace duelcast::net {

// Has TCP send in bursts until `restart_bbr`.
bool prepare_bbr(int socket);
bool restart_bbr(int socket);

}  // namespace duelcast::net
