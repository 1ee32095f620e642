// Tags as HTTP writes them. See "A command's way" in docs/architecture.md.
#pragma once

#include "contracts/messages/commands.h"
#include "runtime/http/http_server.h"

namespace duelcast::api {

std::string to_etag(const command::Tag& tag);
// Empty if the request has no If-Match. Throws Refusal if that is not one ETag.
std::optional<command::Tag> if_match(const HttpRequest& request);

}  // namespace duelcast::api
