// Plays the conformance traces to the C++ viewer and host. tests/conformance/README.md has the format.
#include <absl/strings/str_join.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "client/fake_transport.h"
#include "client/host.h"
#include "client/viewer.h"

namespace duelcast::test {
namespace {

using Words = std::vector<std::string>;

struct TraceStep {
  std::string place;
  std::string verb;
  Words words;
};

struct Traces {
  Traces() {
    for (const auto& file : std::filesystem::directory_iterator(DUELCAST_SOURCE_DIR "/tests/conformance"))
      if (file.path().extension() == ".txt") read(file);
  }

  void read(const std::filesystem::path& file) {
    const std::regex word(R"("[^"]*"|\S+)");
    std::ifstream lines(file);
    std::vector<TraceStep>* block = nullptr;
    std::string line;
    for (int number = 1; std::getline(lines, line); ++number) {
      const Words all(std::sregex_token_iterator(line.begin(), line.end(), word), {});
      if (all.empty() || all[0] == "#") continue;
      const Words words(all.begin() + 1, all.end());
      if (all[0] == "let") {
        names[words.at(0)] = Words(words.begin() + 1, words.end());
      } else if (all[0] == "steps" || all[0] == "trace") {
        block = &(all[0] == "steps" ? steps : traces)[absl::StrJoin(words, " ")];
      } else if (block != nullptr) {
        block->push_back({file.filename().string() + ":" + std::to_string(number), all[0], words});
      }
    }
  }

  Words expand(std::span<const std::string> words) const {
    Words all;
    for (const std::string& word : words) {
      const Words some = names.contains(word) ? expand(names.at(word)) : Words{word};
      all.insert(all.end(), some.begin(), some.end());
    }
    return all;
  }

  std::map<std::string, Words> names;
  std::map<std::string, std::vector<TraceStep>> steps;
  std::map<std::string, std::vector<TraceStep>> traces;
};

class TracePlay : client::Transport, client::ViewerListener, client::HostListener {
 public:
  TracePlay(const Traces& traces, uint64_t seed) : traces_(traces), seed_(seed) {}

  void run(const std::vector<TraceStep>& steps) {
    for (const auto& [place, verb, words] : steps) {
      SCOPED_TRACE(place);
      if (verb == "do") {
        run(traces_.steps.at(words.at(0)));
      } else if (verb == "expect") {
        expect(words.at(0), traces_.expand(std::span(words).subspan(1)));
      } else {
        expect_no_more();
        act(verb, traces_.expand(words));
      }
      if (testing::Test::HasFailure()) return;
    }
  }

  void expect_no_more() const { EXPECT_EQ(outputs_, decltype(outputs_){}); }

 private:
  struct Range {
    uint64_t least = 0;
    uint64_t most = UINT64_MAX;
    size_t width = 1;
  };

  static bool is_variable(const std::string& word) {
    return word[0] == '$' || word[0] == '%' || word[0] == '&';
  }

  Range range(const std::string& word) const {
    if (is_variable(word)) {
      Range range{.width = word[0] == '&' ? 7U : word[0] == '$' ? 2U : 1U};
      if (variables_.contains(word)) range.least = range.most = variables_.at(word);
      return range;
    }
    const size_t dots = word.find("..");
    const size_t colon = word.find(':');
    return {std::stoull(word), std::stoull(word.substr(dots == std::string::npos ? 0 : dots + 2)),
            colon == std::string::npos ? 1 : std::stoull(word.substr(colon + 1))};
  }

  std::string encode(const Words& words) const {
    std::string bytes;
    for (const std::string& word : words) {
      if (word[0] == '"') {
        bytes += wire::encode(word.substr(1, word.size() - 2));
        continue;
      }
      for (auto [value, most, width] = range(word); width > 0; --width, value /= 256)
        bytes += static_cast<char>(value);
    }
    return bytes;
  }

  void expect(const std::string& kind, const Words& words) {
    const auto output = outputs_.lower_bound(kind);
    ASSERT_TRUE(output != outputs_.end() && output->first == kind) << "there was no " << kind;
    std::string bytes = outputs_.extract(output).mapped();
    for (const std::string& word : words) {
      const auto [least, most, width] = range(word);
      ASSERT_GE(bytes.size(), width) << word;
      uint64_t value = 0;
      for (size_t i = width; i-- > 0;) value = value * 256 + static_cast<uint8_t>(bytes[i]);
      bytes.erase(0, width);
      ASSERT_TRUE(least <= value && value <= most) << value << " is not " << word;
      ASSERT_FALSE(word[0] == '%' && !variables_.contains(word) && tried_.contains(value));
      ASSERT_FALSE(word[0] == '&' && !variables_.contains(word) &&
                   std::ranges::count(std::views::values(variables_), value) > 0);
      if (kind == "connect") tried_.insert(value);
      if (is_variable(word)) variables_[word] = value;
    }
    EXPECT_EQ(bytes, "");
  }

  void wait(Range span) {
    const Time began = now_;
    while (outputs_.empty() && now_ < began + span.most * 1ms) {
      now_ += 1ms;
      if (client_->next_wake() <= now_) client_->on_wake(now_);
    }
    EXPECT_GE((now_ - began) / 1ms, span.least);
  }

  void act(const std::string& verb, const Words& words) {
    const std::string bytes = encode(words);
    if (verb == "edges") {
      client::Transport& transport = *this;
      const auto edges = std::make_shared<std::vector<client::EdgeNumber>>(bytes.begin(), bytes.end());
      client_ = &viewer_.emplace(transport, edges, seed_, static_cast<client::ViewerListener&>(*this));
      host_.emplace(transport, edges, seed_, static_cast<client::HostListener&>(*this));
    } else if (verb == "feed") {
      client_ = &*host_;
      host_->feed(now_, wire::decode<BattleId>(bytes));
    } else if (verb == "chunk") {
      host_->send_chunk(Bytes(bytes));
    } else if (verb == "join") {
      const auto [battle, layout] = wire::decode<std::pair<BattleId, Layout>>(bytes);
      viewer_->join(now_, battle, layout, {});
    } else if (verb == "leave") {
      viewer_->leave(now_);
    } else if (verb == "hide" || verb == "show") {
      viewer_->set_hidden(now_, verb == "hide");
    } else if (verb == "tap") {
      viewer_->switch_to(now_, wire::decode<Layout>(bytes), {});
    } else if (verb == "vote") {
      const auto [battle, id, host] = wire::decode<std::tuple<BattleId, VoteId, HostNumber>>(bytes);
      viewer_->vote_unenrolled(now_, battle, id, host);
    } else if (verb == "open") {
      const client::Slot slot = newest_at(bytes.at(0));
      open_.push_back(slot);
      client_->on_open(now_, slot);
    } else if (verb == "close") {
      const client::Slot slot = newest_at(bytes.at(0));
      forget(slot);
      client_->on_closed(now_, slot);
    } else if (verb == "receive" || verb == "receive2") {
      client_->on_message(now_, open_.at(verb == "receive" ? 0 : 1), bytes);
    } else if (verb == "sleep") {
      now_ += range(words.at(0)).least * 1ms;
    } else if (verb == "wait") {
      wait(range(words.at(0)));
    } else if (verb == "countdown") {
      EXPECT_EQ(viewer_->countdown(now_) / 1ms, range(words.at(0)).least);
    } else {
      ASSERT_EQ(verb, "forget");
      variables_.erase(words.at(0));
    }
  }

  void output(const std::string& kind, auto... bytes) {
    outputs_.emplace(kind, std::string{static_cast<char>(bytes)...});
  }

  client::Slot newest_at(client::EdgeNumber edge) const {
    for (const auto& [slot, to] : sockets_ | std::views::reverse) {
      if (to == edge) return slot;
    }
    throw std::logic_error("the viewer has no socket at that edge");
  }
  void forget(client::Slot slot) {
    std::erase_if(sockets_, [slot](const auto& socket) { return socket.first == slot; });
    std::erase(open_, slot);
  }

  void connect(client::Slot slot, client::EdgeNumber edge) override {
    sockets_.emplace_back(slot, edge);
    output("connect", edge);
  }
  void send(client::Slot slot, std::string_view message) override {
    outputs_.emplace(slot == open_.at(0) ? "send" : "send2", message);
  }
  void disconnect(client::Slot slot) override {
    for (const auto& [each, edge] : sockets_) {
      if (each == slot) output("drop", edge);
    }
    forget(slot);
  }
  std::optional<client::EdgeNumber> edge_at(const std::string& url) override {
    return std::stoi(url.substr(std::strlen("http://edge")));
  }

  void on_segment(Time /*now*/, const client::Arrival& segment) override {
    output("segment", segment.layout.focus, segment.layout.size, segment.index);
  }
  void on_run_ended(Time /*now*/, Code code, std::optional<BattleId> /*next*/) override {
    if (code != Code::ok) output("ended", code);
  }
  void on_switched(Time /*now*/, const client::Tap& /*tap*/, Code code) override { output("tapped", code); }
  void on_vote_answered(Time /*now*/, const client::Cast& /*cast*/, VoteAnswer answer) override {
    output("verdict", answer.verdict);
  }

  void on_feed_started(Time /*now*/, const protocol::FeedStarted& /*feed*/) override { output("started"); }
  void on_chunk_answered(Time /*now*/, const protocol::ChunkAnswer& answer) override {
    output("answered", answer.number, answer.code);
  }
  // A viewer has told of its run's end already.
  void on_stopped(Time /*now*/, const Error& error) override {
    if (client_ == &*host_) output("ended", error.code);
  }

  const Traces& traces_;
  uint64_t seed_;
  Time now_{1h};
  std::optional<client::Viewer> viewer_;
  std::optional<client::Host> host_;
  client::Client* client_ = nullptr;
  // What the client has done and no step has expected yet, by kind.
  std::multimap<std::string, std::string> outputs_;
  std::map<std::string, uint64_t> variables_;
  // Both have the oldest first.
  std::vector<std::pair<client::Slot, client::EdgeNumber>> sockets_;
  std::vector<client::Slot> open_;
  std::set<uint64_t> tried_;
};

TEST(Conformance, TheClientsFollowEveryTrace) {
  const Traces all;
  ASSERT_FALSE(all.traces.empty());
  for (const auto& [title, steps] : all.traces) {
    SCOPED_TRACE(title);
    for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
      TracePlay play(all, seed << 32U);
      play.run(steps);
      play.expect_no_more();
    }
  }
}

}  // namespace
}  // namespace duelcast::test
