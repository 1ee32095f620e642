// The keys of the fleet file's [settings], each declared once for reading and writing.
#pragma once

#include "base/fields.h"
#include "contracts/placement/fleet.h"

namespace duelcast {

struct SettingKey {
  std::string_view name;
  int64_t low;
  int64_t high;
  int64_t (*get)(const Settings&);
  void (*set)(Settings&, int64_t);
};

// `Unit` is the duration in which a time is written.
template <auto kField, class Unit = uint32_t>
constexpr SettingKey setting_key(std::string_view name, int64_t low, int64_t high) {
  return {name, low, high, [](const Settings& settings) -> int64_t { return settings.*kField / Unit(1); },
          [](Settings& settings, int64_t value) { settings.*kField = Unit(value); }};
}

inline constexpr std::array kSettingKeys = {
    setting_key<&Settings::edge_viewers>("edge_viewers", 1, 10'000'000),
    setting_key<&Settings::edge_mbit_per_s>("edge_mbit_per_s", 1, 1'000'000),
    setting_key<&Settings::mixer_threads>("mixer_threads", 1, 256),
    setting_key<&Settings::mixer_mbit_per_s>("mixer_mbit_per_s", 1, 1'000'000),
    setting_key<&Settings::lanes_per_battle>("lanes_per_battle", 1, 64),
    setting_key<&Settings::tally_vote_ids>("tally_vote_ids", 1, UINT32_MAX),
    setting_key<&Settings::tally_votes_per_s>("tally_votes_per_s", 1, UINT32_MAX),
    setting_key<&Settings::cut_window, std::chrono::seconds>("cut_window_s",
                                                             Settings::kShortestCutWindow.count(), 600),
    setting_key<&Settings::keep_vote_ids, std::chrono::seconds>("keep_vote_ids_s", 1, 86'400),
    setting_key<&Settings::keep_results, std::chrono::days>("keep_results_days", 1, 36'500),
    setting_key<&Settings::viewer_switches_per_s>("viewer_switches_per_s", 1, 1'000'000),
    setting_key<&Settings::log_runs_percent>("log_runs_percent", 0, 100),
    setting_key<&Settings::viewer_votes_per_s>("viewer_votes_per_s", 1, 1'000'000),
    setting_key<&Settings::viewer_sockets>("viewer_sockets", 2, 1'000'000),
    setting_key<&Settings::log_snapshot_bytes>("log_snapshot_bytes", 4096, 1U << 30U),
    setting_key<&Settings::ingest_senders>("ingest_senders", 1, 10'000),
    setting_key<&Settings::lean_encoder>("lean_encoder", 0, 1),
    setting_key<&Settings::crowd_viewers>("crowd_viewers", 1, UINT32_MAX),
    setting_key<&Settings::viewers_for_540p>("viewers_for_540p", 0, UINT32_MAX),
    setting_key<&Settings::viewers_for_720p>("viewers_for_720p", 0, UINT32_MAX),
};

static_assert(kSettingKeys.size() == field_count<Settings>(), "every field of Settings needs a key here");

}  // namespace duelcast
