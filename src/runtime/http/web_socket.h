#pragma once

#include "runtime/http/frame_files.h"
#include "runtime/http/http_server.h"
#include "runtime/http/session.h"

namespace duelcast::http {

// May throw Refusal, which the client gets as a Goodbye.
using OpenSession = std::function<std::unique_ptr<Session>(Socket&)>;

// Pings keep a connection that may be quiet for long open through proxies.
enum class Pings : uint8_t { no, yes };

// A socket holds its place until it has gone, which can be seconds after its session.
struct Place {
  // Says Goodbye and drops the connection, without lingering. It is empty unless the socket exists.
  std::function<void(const Refusal&)> evict;
};

bool is_handshake(const HttpRequest& request);
// The response that turns the request's connection into a session's Socket. Throws Refusal if the request is
// not a WebSocket handshake. `files` must outlive the server. A socket with a `place` has no pings.
HttpResponse upgrade_to_web_socket(const HttpRequest& request, FrameFiles& files, OpenSession open_session,
                                   Pings pings = Pings::no, std::shared_ptr<Place> place = nullptr);

}  // namespace duelcast::http
