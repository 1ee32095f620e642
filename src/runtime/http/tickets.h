#pragma once

#include <openssl/types.h>

#include <string_view>

namespace duelcast::http {

// Lets clients resume their TLS with tickets, so the server keeps nothing for those that have left. A ticket
// of TLS 1.3 is good at every server with the same secret, or only in this process if that is empty.
void give_tickets(SSL_CTX* context, std::string_view secret);

}  // namespace duelcast::http
