#include "edge/sending/transit.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

#include "check/meter.h"
#include "check/player.h"
#include "client/reporter.h"
#include "edge/sending/outlet.h"
#include "support/known_bug.h"

namespace duelcast {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Media kLong{.segment_ms = 500};
constexpr Media kChained{.segment_ms = 250};
// This version has no chains.
constexpr Media kShort{.codec_version = 4, .segment_ms = 250};
enum class Kind : uint8_t { direct, without_reports, behind_a_proxy };

Media thin(Media media) {
  media.rung_bits_per_s = {10'000, 15'000, 20'000, 40'000};
  return media;
}

// A sender with every segment in hand at its slot, a path that delays each as `delay_of` says, and a viewer.
class Path : private Socket {
 public:
  explicit Path(Duration round_trip, Kind kind = Kind::direct, Media media = kLong)
      : kind_(kind),
        one_way_(std::max<Duration>(round_trip / 2, kind == Kind::behind_a_proxy ? 15ms : 0ms)),
        media_(media),
        flight_{.least_round_trip = kind == Kind::behind_a_proxy ? 0us : round_trip} {
    outlet.pacer().set_rendition(media_, 3);
    outlet.transit().answered_in(2 * one_way_);
    if (kind != Kind::without_reports) outlet.transit().expect_reports();
  }

  void play(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) step();
  }
  // Each way takes half of that.
  void lengthen(Duration by) { one_way_ += by / 2; }
  void go_on_with(Media media) { outlet.pacer().set_rendition(media_ = media, 3); }
  bool chained() const { return chained_; }
  void fall_behind(Duration span) { slot_ -= span; }
  Duration behind() const { return now_ - slot_; }
  protocol::Terms terms(Risk risk = Risk::none, bool pooled = false) {
    return terms_for(now_, outlet.transit(), outlet.steering(), media_.segment(), bytes(), risk, pooled);
  }
  size_t bytes() const { return media_.segment_budget(3); }
  // A chain's viewer joins, and then taps, just after a keyframe.
  size_t bytes_of(size_t sent) const {
    const Index index = sent + 1;
    if (!chained_) return bytes();
    if (media_.starts_group(index)) return bytes() * Media::kKeyPercent / 100;
    if (index / media_.group() % groups_between_taps == 0) return bytes();
    const bool beside_key = media_.starts_group(index - 1) || media_.starts_group(index + 1);
    return bytes() * std::min<size_t>(busy_percent, beside_key ? 60 : 92) / 100;
  }

  // Beyond half a round trip. Messages stay in order.
  std::function<Duration(size_t)> delay_of = [](size_t) { return 0ms; };
  // Of a plain one, for the segments that go on from a keyframe.
  size_t busy_percent = 100;
  Index groups_between_taps = 4;
  check::Meter::Windows windows = check::Meter::Windows::all;
  // A link of so many times the bitrate, or 0 for none, follows that delay.
  double link_ratio = 0;
  Duration way_up{};
  Duration pong_wait{};
  Duration viewer_clock = 1000h;
  bool may_rise = false;
  bool may_probe = true;
  bool omits_rare_reports = false;
  uint32_t resends_of_each = 0;
  // Of a TCP that goes by losses.
  std::optional<size_t> window;
  Outlet outlet{*this, Time(1h) - 1s, 30};
  uint64_t speed_limit = UINT64_MAX;
  size_t most_in_flight = 0;
  size_t reports = 0;
  size_t writes = 0;
  size_t stalls = 0;
  // From the start of the last segment's sending to its showing, which a tap has to wait for.
  Duration lead{};
  std::optional<std::string> excess;

 private:
  struct Write {
    Time arrives;
    size_t bytes = 0;
    std::string frames;
    bool segment = false;
  };

  void send_unfinished(std::string_view frames, const SharedFrame& shared) override {
    answer_pings(frames);
    segment_ = shared;
    unfinished_ = {now_, std::string(frames)};
  }
  void send(std::string_view frames, const SharedFrame* shared) override {
    if (const auto begun = std::exchange(unfinished_, {})) write(begun->first, begun->second, &segment_);
    answer_pings(frames);
    if (!frames.empty() || shared != nullptr) write(now_, frames, shared);
  }
  void write(Time began, std::string_view frames, const SharedFrame* shared) {
    const Duration way = shared != nullptr && link_ratio > 0
                             ? from_seconds(8.0 * static_cast<double>(shared->bytes.size()) / link_ratio /
                                            media_.rung_bits_per_s[3])
                             : 0us;
    arrived_ =
        way + std::max(arrived_, std::max(now_ - way, began + (shared != nullptr ? delay_of(sent_++) : 0us)) +
                                     one_way_);
    const size_t size = frames.size() + (shared != nullptr ? shared->bytes.size() : 0);
    down_.push_back({arrived_, size, std::string(frames), shared != nullptr});
    ++writes;
    if (auto over = meter_.add(arrived_, size, check::Rate::of(media_, 3), windows); over && !excess)
      excess = over;
    acknowledgements_.emplace_back(kind_ == Kind::behind_a_proxy ? now_ : arrived_ + one_way_, size);
    flight_.unsent += size;
    if (shared == nullptr) return;
    const check::Player::Showing showing = player_.play(arrived_, media_.segment());
    stalls += showing.stall > 0us ? 1 : 0;
    lead = showing.at - began;
    most_in_flight = std::max<size_t>(most_in_flight, sent_ - received_);
    flight_.resends += resends_of_each;
    flight_.packets += 100;
  }
  size_t unsent() override { return flight_.unsent; }
  Flight flight() override {
    Flight flight = flight_;
    flight.window = window.value_or(0);
    if (unfinished_ && kind_ != Kind::behind_a_proxy) flight.unsent += segment_.bytes.size();
    return flight;
  }
  void limit_speed(uint64_t most) override { speed_limit = most; }
  bool probe_speed() override { return !window; }
  void close() override {}

  void step() {
    if (!acknowledgements_.empty()) flight_.waited += 1ms;
    for (; !acknowledgements_.empty() && acknowledgements_.front().first <= now_;
         acknowledgements_.pop_front())
      flight_.unsent -= acknowledgements_.front().second;
    for (; !down_.empty() && down_.front().arrives <= now_; down_.pop_front()) receive(down_.front());
    if (const Time now = now_ + viewer_clock; reporter_.next_wake(heard_) <= now)
      report(reporter_.on_wake(now, heard_));
    for (; !up_.empty() && up_.front().first <= now_; up_.pop_front())
      outlet.take(now_, up_.front().second, [this] { return may_probe; });
    for (; !pongs_.empty() && pongs_.front().first <= now_; pongs_.pop_front())
      outlet.take_pong(now_, pongs_.front().second);
    if (sent_ > 0 && now_ >= outlet.last_beat() + media_.segment() + deadline::kHoldAfter) outlet.hold(now_);
    outlet.flush(now_);
    outlet.follow_up(now_);
    if (now_ >= next_look_) try_send();
  }
  void try_send() {
    const size_t size = bytes_of(sent_ + (unfinished_ ? 1 : 0));
    const Transit& transit = outlet.transit();
    const auto due = [&] {
      return now_ >= std::max(transit.due_at(slot_, size, bytes_of(media_.group() - 1)),
                              transit.allowed_at(size, outlet.pacer()));
    };
    if (!due() && !outlet.transit().overlapping()) return;
    outlet.look(now_);
    if (due() && outlet.transit().has_room(size, outlet.pacer())) {
      const protocol::Terms wanted = terms();
      std::string prefix = outlet.restate(wanted);
      if (!prefix.empty()) outlet.stated(wanted);
      if (sent_ == 0) prefix += protocol::framed(protocol::Joined{});
      outlet.send_segment(now_, prefix, {zeros_.slice(0, size)}, true, [this] { return now_; });
      slot_ += media_.segment();
      const Index next = sent_ + (unfinished_ ? 2 : 1);
      outlet.transit().expect_picture(media_, next, may_rise);
      if (media_.has_chains() && media_.starts_group(next)) {
        const bool tapped = (next - 1) / media_.group() % groups_between_taps == 0;
        chained_ = (chained_ && !tapped) || transit.suits_chains(outlet.pacer());
      }
    }
    const Time slot = transit.due_at(slot_, bytes_of(sent_), bytes_of(media_.group() - 1));
    next_look_ = now_ >= slot ? now_ + 20ms : std::min(now_ + media_.segment() / 8, slot);
  }
  static bool is_ping(uint16_t head) { return static_cast<char>(head) == protocol::ping_frame(0)[0]; }
  // They are ahead of their segment, and wait only for earlier ones.
  void answer_pings(std::string_view written) {
    for (wire::Reader frames(written); !frames.rest().empty();) {
      const auto head = frames.get<uint16_t>();
      wire::Reader message(frames.take(head >> 8U));
      if (is_ping(head))
        pongs_.emplace_back(std::max(arrived_, now_ + one_way_) + one_way_ + way_up + pong_wait,
                            message.get<uint16_t>());
    }
  }
  void receive(const Write& write) {
    const Time now = now_ + viewer_clock;
    for (wire::Reader frames(write.frames); !frames.rest().empty();) {
      const auto head = frames.get<uint16_t>();
      wire::Reader message(frames.take(head >> 8U));
      if (is_ping(head)) continue;
      const auto type = message.get<uint8_t>();
      if (type == protocol::Terms::kType) heard_ = message.get<protocol::Terms>();
      if (type == protocol::Joined::kType) report(reporter_.on_joined(now, media_.segment(), heard_));
      if (type == protocol::Hold::kType) report(reporter_.on_hold(now, heard_));
    }
    if (write.segment) report(reporter_.on_segment(now, heard_));
    received_ += write.segment ? 1 : 0;
  }
  void report(const client::Reporter::Report& report) {
    if (!report || (omits_rare_reports && heard_.report_every > 1)) return;
    up_.emplace_back(now_ + one_way_ + way_up, *report);
    ++reports;
  }

  Kind kind_;
  Duration one_way_;
  Media media_;
  Bytes zeros_{std::string(2 * bytes(), 0)};
  // The unfinished one.
  SharedFrame segment_;
  Time now_{1h};
  Time slot_ = now_;
  Time next_look_;
  Time arrived_;
  size_t sent_ = 0;
  size_t received_ = 0;
  bool chained_ = false;
  std::deque<std::pair<Time, uint16_t>> pongs_;
  Flight flight_;
  std::optional<std::pair<Time, std::string>> unfinished_;
  std::deque<Write> down_;
  std::deque<std::pair<Time, size_t>> acknowledgements_;
  std::deque<std::pair<Time, protocol::Report>> up_;
  client::Reporter reporter_;
  protocol::Terms heard_;
  check::Meter meter_;
  check::Player player_;
};

class AnyPath : public testing::TestWithParam<Kind> {};
INSTANTIATE_TEST_SUITE_P(Transit, AnyPath,
                         testing::Values(Kind::direct, Kind::without_reports, Kind::behind_a_proxy));

TEST_P(AnyPath, NoRoundTripAndNoLinkWithRoomPutsAViewerBehind) {
  for (const Duration round_trip : {0ms, 80ms, 200ms, 480ms, 600ms}) {
    for (const Duration delay : {0ms, 240ms, 340ms}) {
      Path path(round_trip, GetParam());
      path.delay_of = [&](size_t) { return delay; };
      path.play(60s);
      EXPECT_LE(path.behind(), 0ms) << round_trip / 1ms << " ms and " << delay / 1ms;
      EXPECT_EQ(path.excess, std::nullopt);
    }
  }
}

TEST_P(AnyPath, SegmentsThatAreHeldUpAtRandomNeverBreakTheCap) {
  for (uint32_t seed = 0; seed < 400; ++seed) {
    std::mt19937 random(seed);
    Path path(seed % 5 * 80ms, GetParam(), seed < 200 ? kLong : kShort);
    path.delay_of = [&](size_t index) {
      return index % 3 == 0 ? static_cast<int>(random() % 2000) * 1ms : 0ms;
    };
    path.play(60s);
    EXPECT_EQ(path.excess, std::nullopt) << "seed " << seed;
  }
}

// Both clients that take chains send reports.
class ReportingPath : public AnyPath {};
INSTANTIATE_TEST_SUITE_P(Transit, ReportingPath, testing::Values(Kind::direct, Kind::behind_a_proxy));

TEST_P(ReportingPath, NoRoundTripPutsAChainBehind) {
  for (Duration round_trip = 0ms; round_trip <= 600ms; round_trip += 40ms) {
    for (const auto& [ratio, busy_percent] : {std::pair{0, 100}, {2, 100}, {2, 50}}) {
      Path path(round_trip, GetParam(), kChained);
      path.link_ratio = ratio;
      path.busy_percent = busy_percent;
      path.play(60s);
      EXPECT_LE(path.behind(), 150ms) << round_trip / 1ms << " ms, " << ratio << " and " << busy_percent;
      EXPECT_EQ(path.stalls, 0) << round_trip / 1ms << " ms, " << ratio << " and " << busy_percent;
      EXPECT_EQ(path.excess, std::nullopt);
    }
  }
}

// Every third segment of a chain is held up, by `most_ms` at most.
std::optional<std::string> excess_of_chain(Kind kind, Duration round_trip, uint32_t most_ms, bool lossy,
                                           uint32_t seed) {
  std::mt19937 random(seed);
  Path path(round_trip, kind, kChained);
  path.busy_percent = random() % 2 == 0 ? 100 : 20 + random() % 80;
  path.link_ratio = 2 << random() % 6;
  path.resends_of_each = lossy ? 1 : 0;
  // There the short windows count packets.
  if (lossy) path.windows = check::Meter::Windows::long_ones;
  path.delay_of = [&](size_t index) {
    return index % 3 == 0 ? static_cast<int>(random() % most_ms) * 1ms : 0ms;
  };
  path.play(60s);
  return path.excess;
}

TEST_P(ReportingPath, ChainsKeepTheCapThroughJitterAndLossesAndOnNearPathsThroughAnyDelay) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    EXPECT_EQ(excess_of_chain(GetParam(), seed % 5 * 80ms, 190, false, seed), std::nullopt)
        << "seed " << seed;
    EXPECT_EQ(excess_of_chain(GetParam(), seed % 5 * 80ms, 250 << seed % 4, true, seed), std::nullopt)
        << "seed " << seed;
    EXPECT_EQ(excess_of_chain(GetParam(), seed % 3 * 80ms, 250 << seed % 4, false, seed), std::nullopt)
        << "seed " << seed;
  }
}

TEST(Transit, ABattleWithLongerSegmentsFollowsWithoutAStall) {
  Path path(10ms, Kind::direct, kShort);
  path.play(10s);
  path.go_on_with({.segment_ms = 1000});
  for (int step = 0; step < 50; ++step) {
    path.play(100ms);
    ASSERT_LT(path.behind(), 1s);
  }
}

TEST(Transit, AChainKeepsTheCapThroughTheSameDelaysWithoutReports) {
  constexpr Kind kKind = Kind::without_reports;
  std::string excesses;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    for (const auto& excess : {excess_of_chain(kKind, seed % 5 * 80ms, 190, false, seed),
                               excess_of_chain(kKind, seed % 5 * 80ms, 250 << seed % 4, true, seed),
                               excess_of_chain(kKind, seed % 3 * 80ms, 250 << seed % 4, false, seed)})
      excesses += excess.value_or("");
  }
  EXPECT_EQ(excesses, "");
}

TEST_P(AnyPath, NoDelayOnTopOfTheUsualOneBreaksTheCapWhileNewsTakesUnderHalfASecond) {
  for (const Media& media : {kChained, thin(kChained), kLong}) {
    for (uint32_t seed = 0; seed < 45; ++seed) {
      std::mt19937 random(seed);
      const auto [one_in, most_ms] =
          std::array{std::pair{1U, 350U}, std::pair{3U, 500U}, std::pair{12U, 900U}}[seed % 3];
      Path path(seed / 3 % 3 * (one_in == 12 ? 120ms : 80ms), GetParam(), media);
      path.link_ratio = 4 << random() % 5;
      path.groups_between_taps = 2 + random() % 3;
      path.delay_of = [&, one_in = one_in, most_ms = most_ms](size_t) {
        return random() % one_in == 0 ? static_cast<int>(random() % most_ms) * 1ms : 0ms;
      };
      path.play(40s);
      EXPECT_EQ(path.excess, std::nullopt) << media.segment_budget(3) << " bytes, seed " << seed;
    }
  }
}

TEST(Transit, OnlyAFarPathGoesWithoutChains) {
  for (const Duration round_trip : {0ms, 200ms, 360ms}) {
    Path path(round_trip, Kind::direct, kChained);
    path.link_ratio = 2;
    path.play(10s);
    EXPECT_EQ(path.chained(), round_trip <= 200ms);
  }
}

TEST(Transit, OnANearPathAPictureCountsAsLateAsItsLastPacket) {
  const Time start(1h);
  const size_t bytes = kLong.segment_budget(3);
  Pacer pacer(start - 1s, 30);
  pacer.set_rendition(kLong, 3);
  Transit transit;
  Steering steering;
  pacer.sent_segment(start, bytes, true);
  transit.sent_segment(start, bytes, true, 0us, 0, {bytes, kPeriod});
  for (const auto& [waited, unsent] : {std::pair{250ms, 1000U}, {380ms, 0U}}) {
    const Flight flight{.unsent = unsent, .resends = 1, .waited = waited, .least_round_trip = 1ms};
    steering.look(start + waited, flight);
    transit.look(start + waited, flight, steering, pacer);
  }
  check::Meter meter;
  meter.add(start + 380ms, bytes, 3, kLong);
  EXPECT_EQ(meter.add(transit.allowed_at(bytes, pacer), bytes, 3, kLong), std::nullopt);
}

TEST(Transit, AChainKeepsTheCapThroughASuddenDelayOnAFarPath) {
  Path path(480ms, Kind::direct, kChained);
  path.delay_of = [](size_t index) { return index == 31 ? 400ms : 0ms; };
  path.play(20s);
  EXPECT_EQ(path.excess, std::nullopt);
}

// To keep up, the edge must have more in flight than the cap allows at once.
TEST(Transit, ASuddenDelayKeepsTheCapOnARoundTripOf600Ms) {
  Path path(600ms);
  path.delay_of = [](size_t index) { return index == 20 ? 450ms : 0ms; };
  path.play(20s);
  EXPECT_KNOWN_BUG(EXPECT_EQ(path.excess, std::nullopt), "bytes came in");
}

TEST(Transit, AChainKeepsRoomForOneRepairInEveryPicture) {
  for (const size_t busy_percent : {30, 60}) {
    Path path(200ms, Kind::direct, kChained);
    path.busy_percent = busy_percent;
    path.groups_between_taps = 100;
    path.resends_of_each = 1;
    path.link_ratio = 2;
    path.delay_of = [](size_t index) { return index > 20 && index % 3 == 0 ? 230ms : 0ms; };
    path.play(60s);
    EXPECT_EQ(path.stalls, 0) << busy_percent;
  }
}

std::unique_ptr<Path> weak_phone(Duration round_trip = 200ms) {
  auto path = std::make_unique<Path>(round_trip, Kind::direct, kChained);
  path->busy_percent = 60;
  path->groups_between_taps = 100;
  path->resends_of_each = 1;
  path->link_ratio = 2;
  return path;
}

// A picture may wait for the repair of the one before, and then need one of its own.
TEST(Transit, ALongLossyPathHasAMarginBeyondThePlayersBuffer) {
  for (const bool may_rise : {false, true}) {
    const auto path = weak_phone();
    path->may_rise = may_rise;
    path->delay_of = [](size_t index) { return index > 40 && index % 24 == 5 ? 370ms : 0ms; };
    path->play(120s);
    EXPECT_EQ(path->stalls > 0, may_rise);
    EXPECT_EQ(path->excess, std::nullopt);
    // The player has not run ahead on early pictures.
    EXPECT_GT(path->behind(), -300ms);
    EXPECT_NEAR(path->outlet.transit().pace().usual(path->bytes()) / 1ms, 119, 5);
  }
}

TEST(Transit, NoMarginDelaysTapsOnAShortPathOrOnceLossesAreRare) {
  const auto lead_of = [](Duration round_trip, uint32_t later_resends) {
    const auto path = weak_phone(round_trip);
    path->play(10s);
    path->resends_of_each = later_resends;
    path->play(20s + 600ms);
    return (path->lead - round_trip / 2) / 1ms;
  };
  const int64_t usual = lead_of(80ms, 0);
  EXPECT_NEAR(lead_of(80ms, 1), usual, 15);
  EXPECT_NEAR(lead_of(200ms, 0), usual, 15);
  EXPECT_GT(lead_of(200ms, 1), usual + 50);
}

TEST(Transit, AProxyThatTurnsALittleSlowerHoldsNoShortSegmentBack) {
  Path path(60ms, Kind::behind_a_proxy, kChained);
  path.busy_percent = 60;
  path.link_ratio = 5;
  path.delay_of = [](size_t index) { return index % 40 > 32 ? 180ms : 0ms; };
  path.play(60s);
  EXPECT_EQ(path.stalls, 0);
}

// As on a machine that is nearly full.
TEST_P(AnyPath, AFewLateSegmentsInARowDoNotExcuseTheNext) {
  for (size_t late = 1; late <= 4; ++late) {
    for (Duration delay = 100ms; delay <= 700ms; delay += 50ms) {
      Path path(0ms, GetParam());
      path.delay_of = [&](size_t index) { return index % 10 >= 10 - late ? delay : 0ms; };
      path.play(20s);
      EXPECT_EQ(path.excess, std::nullopt) << late << " by " << delay / 1ms;
    }
  }
}

TEST(Transit, AStallDoesNotSlowTheSegmentsAfterIt) {
  Path path(220ms);
  path.delay_of = [](size_t index) { return index == 10 ? 6s : 200ms; };
  path.resends_of_each = 1;
  uint64_t least_speed = UINT64_MAX;
  for (int i = 0; i < 200; ++i) {
    path.play(100ms);
    least_speed = std::min(least_speed, path.speed_limit);
  }
  EXPECT_GE(least_speed, kLong.segment_budget(3) * 1s / 200ms);
}

TEST(Transit, OnlyHeavyLossesLimitTheSpeedAndThatWearsOff) {
  Path path(80ms);
  path.resends_of_each = 2;
  path.play(10s);
  EXPECT_EQ(path.speed_limit, UINT64_MAX);
  path.resends_of_each = 60;
  path.play(10s);
  EXPECT_EQ(path.speed_limit, kLong.segment_budget(3) * 1s / 350ms);
  path.resends_of_each = 0;
  path.play(40s);
  EXPECT_EQ(path.speed_limit, UINT64_MAX);
}

// What the edge has told TCP.
struct Told : Socket {
  void send(std::string_view /*frames*/, const SharedFrame* /*shared*/) override {}
  size_t unsent() override { return 0; }
  void limit_speed(uint64_t most) override { speed_limit = most; }
  bool probe_speed() override { return ++restarts > 0; }
  void close() override {}

  uint64_t speed_limit = UINT64_MAX;
  int restarts = 0;
};

TEST(Steering, ASmallPictureOfAHigherRungDoesNotGoAtTheLowerRungsLimit) {
  Steering steering;
  Told tcp;
  const Steering::Picture small{Steering::kFirstFlightBytes / 2, kPeriod};
  const Steering::Picture higher{.bytes = small.bytes, .period = kPeriod, .rising = true};
  steering.prepare(tcp, higher);
  steering.look(Time(1h), {.resends = 60, .packets = 100});
  steering.prepare(tcp, small);
  steering.prepare(tcp, small);
  // The first loss has brought BBR in.
  EXPECT_EQ(tcp.restarts, 1);
  steering.prepare(tcp, higher);
  EXPECT_EQ(tcp.restarts, 2);
}

TEST(Steering, AConnectionIsPacedOnlyOnceItLosesPacketsOrFallsBehind) {
  for (const bool loses : {true, false}) {
    Steering steering;
    Told tcp;
    steering.prepare(tcp, {.bytes = 100'000, .period = kPeriod, .usual = 50ms, .rising = true});
    EXPECT_EQ(tcp.restarts, 0);
    EXPECT_EQ(tcp.speed_limit, UINT64_MAX);
    if (loses) steering.look(Time(1h), {.resends = 1, .packets = 100});
    steering.prepare(tcp, {.bytes = 100'000, .period = kPeriod, .follows = !loses});
    EXPECT_EQ(tcp.restarts, 1);
  }
}

TEST(Steering, TheLimitOfAFreshStartDoesNotOutlastIt) {
  Steering steering;
  Told tcp;
  steering.prepare(tcp, {.bytes = 100'000, .period = kPeriod, .usual = 300ms, .follows = true});
  EXPECT_EQ(tcp.restarts, 1);
  EXPECT_EQ(tcp.speed_limit, 500'000);
  steering.prepare(tcp, {.bytes = 100'000, .period = kPeriod, .usual = 100ms});
  EXPECT_EQ(tcp.speed_limit, UINT64_MAX);
}

TEST(Transit, ItsOwnSpeedLimitIsNotTakenForThePaths) {
  const size_t bytes = kLong.segment_budget(3);
  Path path(80ms);
  path.resends_of_each = 60;
  path.delay_of = [](size_t) { return 350ms; };
  path.play(10s);
  EXPECT_LT(path.outlet.transit().pace().delay_of(bytes), 50ms);
  path.delay_of = [](size_t) { return 450ms; };
  path.play(10s);
  EXPECT_GT(path.outlet.transit().pace().delay_of(bytes), 440ms);
}

TEST(Transit, WithoutBbrALossyPathTakesOnlyWhatHalfItsWindowCarries) {
  Path path(80ms);
  const PathPace& pace = path.outlet.transit().pace();
  const Media media = kLong;
  path.window = 12 * 1448;
  path.play(5s);
  EXPECT_TRUE(pace.fits(media.segment_budget(3), kPeriod));
  path.resends_of_each = 1;
  path.play(2s);
  EXPECT_TRUE(pace.too_slow(media.segment_budget(2)));
  EXPECT_TRUE(pace.fits(media.segment_budget(1), kPeriod));
  path.resends_of_each = 0;
  path.play(16s);
  EXPECT_TRUE(pace.fits(media.segment_budget(3), kPeriod));
}

TEST(Transit, BridgesThatFollowAStalledPictureDoNotHoldTheNextOneBack) {
  const Time start(1h);
  Pacer pacer(start - 1s, 30);
  pacer.set_rendition(kLong, 0);
  Transit transit;
  pacer.sent_segment(start, 17'000, true);
  transit.sent_segment(start, 17'000, true, 0us, 0, {17'000, kPeriod});
  for (int i = 0; i < 3; ++i) transit.sent_segment(start + 2s, 1000, false, 0us, 0, {1000, kPeriod});
  const Flight flight{.unsent = 3000, .resends = 1};
  Steering steering;
  steering.look(start + 2s, flight);
  transit.look(start + 2s, flight, steering, pacer);
  EXPECT_LT(pacer.picture_time(17'000), start + 2500ms);
}

TEST(Transit, BridgesThatStallAheadOfAPictureDoNotHoldTheNextOneBack) {
  const Time start(1h);
  Pacer pacer(start - 1s, 30);
  pacer.set_rendition(kLong, 0);
  Transit transit;
  for (int i = 0; i < 3; ++i) transit.sent_segment(start, 1000, false, 0us, 0, {1000, kPeriod});
  pacer.sent_segment(start, 17'000, true);
  transit.sent_segment(start, 17'000, true, 0us, 0, {17'000, kPeriod});
  const Flight flight{.resends = 1, .waited = 600ms};
  Steering steering;
  steering.look(start + 600ms, flight);
  transit.look(start + 600ms, flight, steering, pacer);
  EXPECT_LT(pacer.picture_time(17'000), start + 600ms + kPeriod);
}

TEST_P(AnyPath, ALinkThatIsTooSlowHoldsTwoSegmentsAtMost) {
  Path path(100ms, GetParam());
  path.delay_of = [](size_t index) { return 50ms * static_cast<int64_t>(index); };
  path.play(60s);
  EXPECT_EQ(path.most_in_flight, 2);
}

TEST(Reports, AFastPathSendsOneForFiveSegmentsAndASlowOneForEach) {
  Path path(80ms, Kind::behind_a_proxy);
  const auto reports_in = [&](Duration span) {
    path.reports = 0;
    path.play(span);
    return path.reports;
  };
  EXPECT_EQ(reports_in(9s), 4 + 4);
  EXPECT_EQ(reports_in(30s), 12);
  path.delay_of = [](size_t) { return 300ms; };
  path.play(2s);
  EXPECT_EQ(reports_in(10s), 20);
  path.delay_of = [](size_t) { return 0ms; };
  path.play(61s);
  EXPECT_EQ(reports_in(10s), 4);
}

// Its edge is too busy to probe it, and its delays are too uneven to prove a narrow link.
TEST(Reports, ASlowReaderIsSentNoMoreBetweenThemThanItReadsInASecond) {
  std::mt19937 random(1);
  Path path(0ms, Kind::behind_a_proxy, thin(kShort));
  path.play(10s);
  path.may_probe = false;
  EXPECT_EQ(path.terms(Risk::none, /*pooled=*/true).report_every, 11);
  path.delay_of = [&](size_t) { return 170ms + static_cast<int>(random() % 5) * 20ms; };
  path.play(3s);
  for (int second = 0; second < 20; ++second, path.play(1s))
    EXPECT_LE((path.terms(Risk::none, /*pooled=*/true).report_every + 1) * 170, 1000);
}

TEST(Reports, SmallSegmentsAreEachReportedOnANarrowLinkButNotByABusyClient) {
  for (const bool narrow : {true, false}) {
    std::mt19937 random(1);
    Path path(0ms, Kind::behind_a_proxy, thin(kLong));
    path.play(10s);
    path.delay_of = [&](size_t) { return narrow ? 400ms : static_cast<int>(random() % 5) * 60ms + 130ms; };
    path.play(2s);
    path.may_probe = false;
    path.play(20s);
    path.reports = 0;
    path.play(20s);
    EXPECT_EQ(path.reports >= 40, narrow) << path.reports;
  }
}

TEST(Reports, SmallShortSegmentsAreEachReportedOnANarrowLinkAndPlayWithoutStalls) {
  for (const Media& media : {kShort, kChained}) {
    for (const double ratio : {1.05, 1.25, 2.0, 3.0}) {
      SCOPED_TRACE(testing::Message() << media.has_chains() << " " << ratio);
      Path path(0ms, Kind::behind_a_proxy, thin(media));
      path.play(10s);
      path.link_ratio = ratio;
      path.play(2s);
      path.may_probe = false;
      path.play(20s);
      path.reports = path.stalls = 0;
      path.play(20s);
      EXPECT_GE(path.reports, 80);
      EXPECT_EQ(path.stalls, 0);
      EXPECT_LT(path.behind(), media.segment());
      EXPECT_EQ(path.excess, std::nullopt);
    }
  }
}

TEST_P(ReportingPath, SegmentsKeepUpOnAPathThatHasBecomeLonger) {
  for (const Media& media : {thin(kChained), kChained, kLong}) {
    for (Duration by = 200ms; by <= 700ms; by += 100ms) {
      SCOPED_TRACE(testing::Message() << media.segment_budget(3) << " bytes, " << by / 1ms << " ms");
      Path path(40ms, GetParam(), media);
      path.play(10s);
      path.lengthen(by);
      path.play(60s);
      EXPECT_LT(path.behind() / 1ms, 1000);
      EXPECT_EQ(path.excess, std::nullopt);
    }
  }
}

// It reads in spurts, so a ping that has waited behind a segment is answered well after that.
TEST(Reports, ASlowReadersQueueDoesNotPassForALongerPath) {
  for (const Media& media : {thin(kLong), thin(kChained), kLong}) {
    Path path(0ms, Kind::behind_a_proxy, media);
    path.play(5s);
    path.pong_wait = 100ms;
    Duration longest{};
    for (int step = 0; step < 300; ++step, path.play(200ms)) {
      path.link_ratio = step / 50 % 2 == 0 ? 0.5 : 1.0;
      longest = std::max(longest, path.outlet.transit().round_trip());
    }
    EXPECT_LE(longest / 1ms, 140);
    EXPECT_LE(path.most_in_flight * media.segment_ms, 1000);
  }
}

// So many are in flight that the picture is counted into the last bridge.
TEST(Transit, AStepDownDoesNotMakeEarlierBridgesCostMore) {
  const Media media = thin({.segment_ms = 1000});
  const Time now{1h};
  Pacer pacer(now - 1min, 30);
  Transit transit;
  pacer.set_rendition(media, 3);
  transit.look(now, {}, {}, pacer);
  for (int i = 0; i < 7; ++i) {
    const bool picture = i == 5;
    const size_t bytes = picture ? media.segment_budget(3) : 150;
    transit.sent_segment(now, bytes, picture, 0us, 0, {.bytes = bytes, .period = media.segment()});
  }
  pacer.set_rendition(media, 0);
  transit.look(now + 1s, {}, {}, pacer);
  EXPECT_LE((transit.allowed_at(media.segment_budget(0), pacer) - now) / 1ms, 1000);
}

TEST(Reports, OneThatNeverComesIsAskedForAgain) {
  Path path(80ms, Kind::behind_a_proxy);
  path.omits_rare_reports = true;
  path.play(60s);
  EXPECT_LT(path.behind(), 1s);
}

TEST(Reports, AFastPathThatStopsBehindAProxyIsSentNoMore) {
  Path path(80ms, Kind::behind_a_proxy);
  path.play(10s);
  path.delay_of = [](size_t) { return 20s; };
  path.play(10s);
  EXPECT_EQ(path.most_in_flight, 1);
}

TEST(Reports, NeitherASlowWayUpNorTheViewersClockPassesForASlowWayDown) {
  Path path(80ms);
  path.delay_of = [](size_t) { return 200ms; };
  const auto delay_ms = [&] { return *path.outlet.transit().pace().delay_of(path.bytes()) / 1ms; };
  path.play(5s);
  path.way_up = 150ms;
  path.play(2s);
  EXPECT_NEAR(delay_ms(), 200, 10);
  path.way_up = 0ms;
  for (const Duration step : {-600s, 600s, -1s}) {
    path.viewer_clock += step;
    path.play(2s);
    EXPECT_NEAR(delay_ms(), 200, 10) << step / 1s;
  }
}

TEST(Reports, ALatePictureWhoseReportIsHeldUpHoldsTheNextBack) {
  Path path(2ms);
  path.play(3s);
  path.delay_of = [&](size_t index) {
    path.resends_of_each = index % 5 == 0 ? 2 : 0;
    return path.way_up = 210ms * path.resends_of_each;
  };
  path.play(90s);
  EXPECT_EQ(path.excess, std::nullopt);
}

TEST(Reports, SmallPacketsFollowAPictureUntilItsReportHasCome) {
  Path path(80ms, Kind::behind_a_proxy);
  path.delay_of = [](size_t index) { return index == 20 ? 450ms : 200ms; };
  const auto writes_in = [&](Duration span) {
    path.writes = 0;
    path.play(span);
    return path.writes;
  };
  path.play(5s);
  EXPECT_EQ(writes_in(5s), 10 * (1 + 2));
  EXPECT_EQ(writes_in(499ms), 1 + 6);
}

TEST(Reports, ALinkThatWidensAtAnyPaceNeverBreaksTheCap) {
  for (const Kind kind : {Kind::direct, Kind::behind_a_proxy}) {
    for (Duration narrow = 250ms; narrow < kPeriod; narrow += 30ms) {
      for (const Duration step : {50ms, 100ms, 200ms, 500ms}) {
        Path path(60ms, kind);
        path.delay_of = [&](size_t index) {
          return std::clamp<Duration>(narrow - step * (static_cast<int>(index) - 20), 0us, narrow);
        };
        path.fall_behind(1s);
        path.play(20s);
        EXPECT_EQ(path.excess, std::nullopt) << narrow / 1ms << " ms, less " << step / 1ms;
      }
    }
  }
}

std::pair<int, int> waits_of(const protocol::Terms& terms) { return {terms.silence_ms, terms.vote_gap_ms}; }

TEST(Terms, ACleanPathBearsTheLeastSilenceOnceASegmentHasCrossedIt) {
  Path path(10ms);
  EXPECT_EQ(waits_of(path.terms()), std::pair(1300, 0));
  path.play(1s);
  EXPECT_EQ(waits_of(path.terms()), std::pair(800, 0));
  path.delay_of = [](size_t) { return 199ms; };
  path.play(1s);
  EXPECT_NEAR(path.terms().silence_ms, 1000, 5);
}

TEST(Terms, LossesLengthenTheSilenceUntilTheyStop) {
  Path path(80ms);
  path.resends_of_each = 1;
  path.play(2s);
  EXPECT_EQ(waits_of(path.terms()), std::pair(1200, 0));
  path.resends_of_each = 0;
  path.play(6s);
  EXPECT_EQ(waits_of(path.terms()), std::pair(800, 0));
}

TEST(Terms, AStepUpInSizeLengthensTheSilenceAsALossDoes) {
  Path path(80ms);
  path.play(2s);
  EXPECT_EQ(waits_of(path.terms(Risk::larger_size)), std::pair(1200, 0));
}

TEST(Terms, OnlyAViewerBeyondTheSightOfTcpReportsThatItWaits) {
  for (const Kind kind : {Kind::direct, Kind::behind_a_proxy}) {
    Path path(80ms, kind);
    path.play(2s);
    EXPECT_EQ(path.terms().report_waits, kind == Kind::behind_a_proxy);
  }
}

TEST(Terms, AnEdgeUnderPressureAsksForPatienceAndThenForPooledVotes) {
  Path path(0ms);
  path.play(1s);
  EXPECT_EQ(waits_of(path.terms(Risk::pressure)), std::pair(1300, 0));
  EXPECT_EQ(waits_of(path.terms(Risk::pressure, /*pooled=*/true)), std::pair(1300, 600));
}

}  // namespace
}  // namespace duelcast
