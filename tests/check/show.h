// A flawless little battle, told straight to the checks. A test doctors one part of it.
#pragma once

#include <gtest/gtest.h>

#include "base/wire.h"
#include "check/judge.h"
#include "check/packing.h"
#include "check/witness.h"
#include "client/fake_transport.h"
#include "common/media/codec.h"
#include "common/media/synthetic/frames.h"
#include "common/media/tracks.h"
#include "contracts/protocol/frame.h"

namespace duelcast::test {

inline constexpr Media kThin{
    .segment_ms = 500, .fps = 8, .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}, .mix_cpu_us = 0};
inline constexpr Layout kGrid{kGridFocus, 1};
inline constexpr Layout kBig{seat_focus(1), 1};

class Show : public testing::Test {
 protected:
  void SetUp() override { join(witness_); }

  void join(check::Witness& witness) const {
    witness.on_join(now_, kBattle, kGrid, {now_});
    witness.on_joined(now_, kGrid, kThin);
  }

  Cut cut(Index index) const {
    const Index countdown = countdown_ - std::min(countdown_, index);
    Cut made{kThin,
             {index, phase_, flags_, recorder_.wall(now_), countdown, 1, {0, 1, 255, 255, 255, 255}, bar_}};
    for (const HostNumber host : {0, 1}) {
      made.tiles[host] = {TileState::live, "", recorder_.capture(kBattle, host, kThin, now_ - 600ms)};
    }
    return made;
  }

  static std::string mix(const Cut& cut, Layout layout = kGrid) {
    const auto scene = find_codec(kThin)->open(std::make_shared<Cut>(cut));
    return std::string(make_segment(*scene, cut, layout).view());
  }

  static std::string bridge(const Cut& cut, Size size = kGrid.size) { return mix(cut, {kBridgeFocus, size}); }

  void deliver(check::Witness& witness, std::string_view bytes) const {
    const auto segment = wire::decode<Segment>(bytes.substr(1));
    witness.on_bytes(now_, bytes.size() + protocol::frame_header_size(bytes.size()));
    witness.on_segment(
        now_, {segment.layout, segment.header.index, segment.header.phase, segment.header.flags, bytes});
  }

  void play(int segments, Layout layout = kGrid, Duration apart = 500ms) {
    for (int i = 0; i < segments; ++i) {
      now_ += apart;
      deliver(witness_, mix(cut(next_++), layout));
    }
  }

  // The indexes of that time are cut as usual, and all come at its end as bridges.
  void bridge_over(Duration gap) {
    std::vector<std::string> bridges;
    for (const Time end = now_ + gap; now_ < end;) {
      now_ += 500ms;
      bridges.push_back(bridge(cut(next_++)));
    }
    now_ += 1100ms;
    for (const std::string& bytes : bridges) {
      now_ += 40ms;
      deliver(witness_, bytes);
    }
  }

  void fail_edge(uint32_t edge, Duration span) {
    recorder_.record().faults.push_back({check::Fault::Kind::minority,
                                         recorder_.wall(now_),
                                         recorder_.wall(now_ + span),
                                         {.all = false},
                                         {edge}});
  }

  client::Cast send_vote(HostNumber host) {
    const client::Cast cast{kBattle, {{++votes_, 0}, host}, now_};
    witness_.on_vote(now_, cast);
    return cast;
  }
  client::Cast vote(HostNumber host, Verdict verdict = Verdict::counted) {
    const client::Cast cast = send_vote(host);
    witness_.on_vote_answered(now_, cast, {verdict, host});
    return cast;
  }

  client::Tap tap(Layout layout, uint8_t marks = 0) {
    const client::Tap made{++taps_, layout, now_, {now_, marks}};
    witness_.on_tap(now_, made);
    return made;
  }

  // By way of the wire, as from another machine.
  check::Findings findings() {
    witness_.on_run_ended(now_, Code::ok, {});
    const auto judged = [](const check::Record& record) {
      check::Record merged;
      merged.merge(check::decode_record(check::encode_record(record)));
      return check::judge(merged);
    };
    // Whatever a test has doctored must show in a pruned record too.
    check::Record pruned = recorder_.record();
    for (auto& [id, battle] : pruned.battles) check::prune_unshared(battle);
    const check::Findings whole = judged(recorder_.record());
    const check::Findings brief = judged(pruned);
    EXPECT_EQ(brief.segments_watched, whole.segments_watched);
    for (const check::Promise promise : check::kPromises) {
      EXPECT_EQ(brief.scores[promise].violations > 0, whole.scores[promise].violations > 0)
          << name_of(promise);
    }
    return whole;
  }

  // The keys of the broken promises.
  std::string broken() {
    const check::Scores scores = findings().scores;
    std::string keys;
    for (const check::Promise promise : check::kPromises) {
      if (scores[promise].violations > 0) keys += (keys.empty() ? "" : " ") + std::string(name_of(promise));
    }
    return keys;
  }

  uint64_t excused(check::Promise promise, check::Excuse cause) {
    return findings().scores[promise].excuses[static_cast<size_t>(cause)];
  }

  Time now_{1h};
  check::Recorder recorder_{now_, 1'800'000'000'000, 7};
  check::Witness witness_{recorder_};
  std::vector<uint64_t> bar_{0, 0};
  Phase phase_ = Phase::voting;
  uint8_t flags_ = 0;
  // At index 0.
  Index countdown_ = 0;
  Index next_ = 0;
  uint64_t votes_ = 0;
  uint16_t taps_ = 0;
};

}  // namespace duelcast::test
