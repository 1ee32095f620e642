#pragma once

#include "contracts/model/style.h"
#include "contracts/protocol/json_reader.h"

namespace duelcast {

Style read_style(const JsonReader& reader);
boost::json::object style_to_json(const Style& style, bool with_logo);

}  // namespace duelcast
