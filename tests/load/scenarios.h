#pragma once

#include <fstream>

#include "load/scenario.h"
#include "support/system.h"

namespace duelcast::load {

inline Scenario scenario_of(const std::string& text, double scale = 1) {
  const TempFolder folder;
  std::ofstream(folder / "test.toml") << text;
  return read_scenario(folder / "test.toml", scale);
}

}  // namespace duelcast::load
