#include <fmt/format.h>

#include <deque>
#include <set>

#include "commands/access.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/battle_json.h"
#include "demo/recording.h"

namespace duelcast {
namespace {

constexpr Duration kAskAgain = 250ms;
constexpr size_t kMostOpenFetches = 16;

struct RecordOptions {
  Access access;
  std::filesystem::path file;
  std::string layout = "grid.portrait2";
};

// It fetches each segment by its index, which any edge can serve for some seconds. So a failure leaves no
// gap. It asks for as many at once as it is behind, so it keeps up on a long path.
class Recorder {
 public:
  explicit Recorder(const RecordOptions& options)
      : options_(options), layout_(parse_layout(options.layout)) {}

  void run() {
    std::set<BattleId> passed;
    for (std::optional<BattleId> id = options_.access.battle(); id && passed.insert(*id).second;) {
      path_ = tools::battle_path(*id);
      token_ = options_.access.spectator_token(*id);
      const Battle battle = read([this](const Battle& copy) {
        return copy.phase == Phase::ended || files_.empty() || !lacks_only_a_host(copy);
      });
      if (battle.phase == Phase::ended && files_.empty()) throw Refusal(Code::ended, "the battle has ended");
      if (battle.phase == Phase::ended && (lacks_only_a_host(battle) || was_passed_over(battle))) {
        // The stages' clocks may differ, so nothing is passed over in silence.
        say(fmt::format("{} {}, and was left out", to_string(*id),
                        lacks_only_a_host(battle) ? "never had a host for this layout" : "was already over"));
        id = battle.next;
        continue;
      }
      gateway_->take_edges(parse_json(get("/edges")));
      open({get(fmt::format("/init/{}.mp4", size_name(layout_.size))), get("/sound.mp4")});
      say("Recording " + to_string(*id));
      const Index end = copy(battle.spec.media);
      const Battle ended = read([](const Battle& copy) { return copy.phase == Phase::ended; });
      if (ended.newest) name_gap(end, *ended.newest + 1);
      id = ended.next;
    }
  }

  // It copies each file, which can take longer than pictures are kept. So no file is finished sooner.
  void finish() {
    for (tools::Recording& file : files_) {
      file.let_go_if_deleted();
      if (file.is_gone()) continue;
      const std::filesystem::path path = file.finish();
      say(fmt::format("Wrote {:.1f} s to {}", to_seconds(file.length()), path.string()));
    }
  }

 private:
  // The answer for one index, once it has come.
  using Fetch = std::shared_ptr<std::optional<Result<std::string>>>;

  static void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

  static void name_gap(Index from, Index to) {
    if (to == from + 1) say(fmt::format("Segment {} is gone, and was left out", from));
    if (to > from + 1) say(fmt::format("Segments {} to {} are gone, and were left out", from, to - 1));
  }

  static bool is_worth_asking_again(Code code) { return is_transient(code) || code == Code::unknown_battle; }
  static bool ends_pictures(Code code) { return code == Code::taken_down || code == Code::ended; }
  static Segment decode(const std::string& body) { return wire::decode<Segment>(Bytes(body.substr(1))); }

  // Once it records, it outlasts any outage, and waits for a next battle to be created.
  std::string get(const std::string& rest) {
    for (;; gateway_->run_until([] { return false; }, kAskAgain)) {
      try {
        return gateway_->fetch({.target = path_ + rest, .bearer = token_});
      } catch (const Refusal& refusal) {
        if (files_.empty() || !is_worth_asking_again(refusal.code())) throw;
      }
    }
  }

  Battle read(const std::function<bool(const Battle&)>& wanted) {
    for (;; gateway_->run_until([] { return false; }, kAskAgain)) {
      if (Battle battle = battle_from_json(parse_json(get(""))); wanted(battle)) return battle;
      gateway_->pass_over_edge();
    }
  }

  std::string segment_path(const auto& index) const {
    return fmt::format("/segments/{}/{}", to_string(layout_), index);
  }

  Fetch start_fetch(Index index, Duration queued) {
    Fetch fetch = std::make_shared<Fetch::element_type>();
    gateway_->send_for_bytes({.target = path_ + segment_path(index), .bearer = token_}, queued,
                             [fetch](Result<std::string> answer) { *fetch = std::move(answer); });
    return fetch;
  }

  // It outlasts any outage.
  Result<std::string> lasting_answer(Fetch fetch, Index index) {
    for (;; fetch = start_fetch(index, 0s)) {
      gateway_->run_until([&] { return fetch->has_value(); });
      if (**fetch || !is_worth_asking_again((*fetch)->error().code)) return std::move(**fetch);
      gateway_->run_until([] { return false; }, kAskAgain);
    }
  }

  std::filesystem::path path_of(size_t place) const {
    std::filesystem::path path = options_.file;
    return place == 0 ? path
                      : path.replace_extension(fmt::format("{}{}", place + 1, path.extension().string()));
  }

  void open(tools::Recording::Tracks inits) {
    if (!files_.empty() && files_.back().inits() == inits) return;
    if (!files_.empty()) files_.back().end();
    files_.emplace_back(path_of(files_.size()), std::move(inits));
  }

  // Nothing if the battle's pictures can no longer be had.
  std::optional<CutHeader> newest_header() {
    try {
      return decode(get(segment_path("newest"))).header;
    } catch (const Refusal& refusal) {
      if (ends_pictures(refusal.code()) || refusal.code() == Code::out_of_window) return std::nullopt;
      throw;
    }
  }

  // The battle will offer the layout once somebody has taken the seats that it names.
  bool lacks_only_a_host(const Battle& battle) const {
    Battle filled = battle;
    filled.seats_used = UINT8_MAX;
    return !offers(battle, layout_) && offers(filled, layout_);
  }

  // Whether an ended battle was over before the last one's audience came to it. Without pictures, only its
  // close can tell.
  bool was_passed_over(const Battle& battle) {
    const std::optional<CutHeader> newest = newest_header();
    return (newest ? newest->cut_ms : battle.closed_ms) <= last_cut_ms_;
  }

  // A battle that follows is taken up at the moment when the last one ended. Its stage's clock may differ
  // from that one's, so this machine's bounds the time since.
  Index first_index(const CutHeader& newest, Duration period) const {
    if (last_cut_ms_ == 0) return newest.index;
    const Time now = client::steady_now();
    const Duration since =
        std::clamp<Duration>(static_cast<int64_t>(newest.cut_ms - last_cut_ms_ - 1) * 1ms,
                             std::max(now - last_cut_by_ - 2 * period, 0us), now - last_cut_from_ + period);
    return newest.index - std::min<Index>(newest.index, since / period);
  }

  // After a battle that was already over, only the two stages' clocks say when the next one's audience came.
  // Going back to the earliest possible time would record a lobby that nobody has seen.
  void name_possible_gap(const CutHeader& newest, Index first, Duration period) const {
    const auto most_since = static_cast<Index>((client::steady_now() - last_cut_from_) / period);
    const Index earliest = newest.index - std::min(newest.index, most_since);
    if (last_was_over_ && earliest < first)
      say(fmt::format("Segments {} to {} were left out, and may have been shown if the stages' clocks differ",
                      earliest, first - 1));
  }

  // It includes the distance between the stage's clock and this machine's.
  static Duration age_of(WallMs cut_ms) {
    return client::steady_now().time_since_epoch() - static_cast<int64_t>(cut_ms) * 1ms;
  }

  // Returns the first index that it has neither written nor named as gone.
  Index copy(const Media& media) {
    const Time asked = client::steady_now();
    const std::optional<CutHeader> newest = newest_header();
    if (!newest) return 0;
    // The answer may have waited, and every later one with it.
    const Duration age_when_asked = asked.time_since_epoch() - static_cast<int64_t>(newest->cut_ms) * 1ms;
    Index unwritten = first_index(*newest, media.segment());
    name_possible_gap(*newest, unwritten, media.segment());
    last_was_over_ = newest->has(CutHeader::kLast);
    Duration least_age = age_of(newest->cut_ms);
    size_t behind = newest->index - unwritten;
    std::deque<Fetch> fetches;
    for (Index index = unwritten;; ++index) {
      while (fetches.size() < std::min(1 + behind, kMostOpenFetches))
        fetches.push_back(start_fetch(index + fetches.size(), media.segment() * std::ssize(fetches)));
      const Result<std::string> answer = lasting_answer(fetches.front(), index);
      fetches.pop_front();
      if (!answer) {
        if (ends_pictures(answer.error().code)) return unwritten;
        if (answer.error().code != Code::out_of_window)
          throw Refusal(answer.error().code, answer.error().message);
        behind = kMostOpenFetches;
        continue;
      }
      const Segment segment = decode(*answer);
      name_gap(unwritten, index);
      write(segment, media);
      unwritten = index + 1;
      const Duration age = age_of(segment.header.cut_ms);
      least_age = std::min(least_age, age);
      last_cut_by_ = Time(static_cast<int64_t>(last_cut_ms_) * 1ms + least_age);
      // No cut of a battle that was already over arrives fresh, so it may have ended much earlier.
      last_cut_from_ = last_was_over_ ? std::min(last_cut_from_, last_cut_by_)
                                      : last_cut_by_ - std::max(least_age - age_when_asked, 0us);
      if (segment.header.has(CutHeader::kLast)) return unwritten;
      behind = (age - least_age) / media.segment();
    }
  }

  void write(const Segment& segment, const Media& media) {
    tools::Recording::Tracks fragments;
    for (const Track& track : segment.tracks) {
      if (static_cast<size_t>(track.kind) < fragments.size())
        fragments[static_cast<size_t>(track.kind)] = track.data.view();
    }
    for (tools::Recording& file : files_) file.let_go_if_deleted();
    files_.back().add(fragments, media, segment.header.index);
    last_cut_ms_ = segment.header.cut_ms;
  }

  const RecordOptions& options_;
  Layout layout_;
  std::unique_ptr<tools::Gateway> gateway_ = options_.access.connect();
  // Of the battle that is being recorded.
  std::string path_;
  std::string token_;
  // The last is being written.
  std::deque<tools::Recording> files_;
  WallMs last_cut_ms_ = 0;
  // That cut was made between these times of this machine.
  Time last_cut_from_;
  Time last_cut_by_;
  // The last battle had ended before its recording began.
  bool last_was_over_ = false;
};

void record(const RecordOptions& options) {
  Recorder recorder(options);
  try {
    recorder.run();
  } catch (const tools::Interrupted&) {
    return recorder.finish();
  } catch (const Refusal&) {
    recorder.finish();
    throw;
  }
  recorder.finish();
}

}  // namespace

void add_record(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("record", "Write a battle, and those that follow it, to an MP4 file");
  auto options = std::make_shared<RecordOptions>();
  options->access.add_options(command);
  command.add_option("file", options->file, "The file to make")->required();
  command.add_option("--layout", options->layout, "The view to record")->capture_default_str();
  command.callback([options] { record(*options); });
}

}  // namespace duelcast
