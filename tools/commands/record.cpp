#include <fmt/format.h>

#include <set>

#include "commands/access.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/battle_json.h"
#include "demo/recording.h"

namespace duelcast {
namespace {

constexpr Duration kAskAgain = 250ms;

struct RecordOptions {
  Access access;
  std::filesystem::path file;
  std::string layout = "grid.portrait2";
};

// It fetches each segment by its index, which any edge can serve for some seconds. So a failure leaves no
// gap.
class Recorder {
 public:
  explicit Recorder(const RecordOptions& options)
      : options_(options), layout_(parse_layout(options.layout)) {}

  void run() {
    std::set<BattleId> passed;
    for (std::optional<BattleId> id = options_.access.battle(); id && passed.insert(*id).second;) {
      path_ = tools::battle_path(*id);
      token_ = options_.access.token({}, id);
      const Battle battle = read([](const Battle& /*any*/) { return true; });
      if (battle.phase == Phase::ended && !recording_) throw Refusal(Code::ended, "the battle has ended");
      gateway_->take_edges(parse_json(get("/edges")));
      open({get(fmt::format("/init/{}.mp4", size_name(layout_.size))), get("/sound.mp4")});
      say("Recording " + to_string(*id));
      copy(battle.spec.media.segment());
      id = read([](const Battle& copy) { return copy.phase == Phase::ended; }).next;
    }
  }

  void finish() {
    if (!recording_) return;
    recording_->finish();
    say(fmt::format("Wrote {:.1f} s to {}", to_seconds(recording_->length()), file().string()));
    recording_.reset();
  }

 private:
  static void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

  // Once it records, it outlasts any outage, and waits for a next battle to be created.
  std::string get(const std::string& rest) {
    for (;; gateway_->run_until([] { return false; }, kAskAgain)) {
      try {
        return gateway_->fetch({.target = path_ + rest, .bearer = token_});
      } catch (const Refusal& refusal) {
        if (!recording_ || (!is_transient(refusal.code()) && refusal.code() != Code::unknown_battle)) throw;
      }
    }
  }

  Battle read(const std::function<bool(const Battle&)>& wanted) {
    for (;; gateway_->run_until([] { return false; }, kAskAgain)) {
      if (Battle battle = battle_from_json(parse_json(get(""))); wanted(battle)) return battle;
      gateway_->pass_over_edge();
    }
  }

  Segment segment(const auto& index) {
    return wire::decode<Segment>(
        Bytes(get(fmt::format("/segments/{}/{}", to_string(layout_), index)).substr(1)));
  }

  std::filesystem::path file() const {
    std::filesystem::path path = options_.file;
    return files_ == 1 ? path
                       : path.replace_extension(fmt::format("{}{}", files_, path.extension().string()));
  }

  void open(tools::Recording::Tracks inits) {
    if (recording_ && recording_->inits() == inits) return;
    finish();
    ++files_;
    recording_.emplace(file(), std::move(inits));
  }

  // A battle that follows is taken up at the moment when the last one ended.
  Index first_index(Duration period) {
    const CutHeader newest = segment("newest").header;
    const WallMs behind = last_cut_ms_ == 0 ? 0 : newest.cut_ms - std::min(newest.cut_ms, last_cut_ms_ + 1);
    return newest.index - std::min<Index>(newest.index, behind / (period / 1ms));
  }

  void copy(Duration period) {
    for (std::optional<Index> index;; ++*index) {
      try {
        if (!index) index = first_index(period);
        const Segment next = segment(*index);
        tools::Recording::Tracks fragments;
        for (const Track& track : next.tracks) {
          if (static_cast<size_t>(track.kind) < fragments.size())
            fragments[static_cast<size_t>(track.kind)] = track.data.view();
        }
        recording_->add(fragments, period * static_cast<int64_t>(*index), period);
        last_cut_ms_ = next.header.cut_ms;
        if (next.header.has(CutHeader::kLast)) return;
      } catch (const Refusal& refusal) {
        if (refusal.code() == Code::taken_down || refusal.code() == Code::ended) return;
        if (refusal.code() != Code::out_of_window) throw;
        if (!index) return;
        say(fmt::format("Segment {} is gone, and was left out", *index));
      }
    }
  }

  const RecordOptions& options_;
  Layout layout_;
  std::unique_ptr<tools::Gateway> gateway_ = options_.access.connect();
  // Of the battle that is being recorded.
  std::string path_;
  std::string token_;
  std::optional<tools::Recording> recording_;
  size_t files_ = 0;
  WallMs last_cut_ms_ = 0;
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
