// For what a phone waits for on a new connection, which carries only 14 kB in its first round trip.
#pragma once

#include "runtime/http/http_server.h"

namespace duelcast::api {

bool takes_gzip(const HttpRequest& request);
HttpResponse gzipped(HttpResponse response);

}  // namespace duelcast::api
