#pragma once

#include "edge/api/call.h"

namespace duelcast::api {

// Responds to a viewer with the directions and all else that its first picture needs, which so comes on the
// connection that it already has. The caller becomes no voter by it.
void answer_with_opening(const Call& call, bool landscape, boost::json::object directions);

}  // namespace duelcast::api
