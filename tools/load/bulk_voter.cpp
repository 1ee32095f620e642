#include "load/bulk_voter.h"

#include "client/net/web_socket.h"

namespace duelcast::load {
namespace {

constexpr size_t kLines = 4;
constexpr size_t kBatchVotes = 500;
// A line that has owed an answer for this long is used only if all do.
constexpr Duration kSlow = 300ms;
constexpr Duration kSilence = 2500ms;

}  // namespace

// The connection to one edge.
class BulkVoter::Line final : public client::Client {
 public:
  Line(BulkVoter& voter, std::unique_ptr<client::WebSocket> socket, client::EdgeNumber edge)
      : Client(*socket, std::make_shared<const std::vector<client::EdgeNumber>>(1, edge), edge),
        voter_(voter),
        socket_(std::move(socket)) {
    socket_->drive(*this);
    start(client::steady_now());
  }

  bool prompt(Time now) const { return connected() && (!owes_since_ || now < *owes_since_ + kSlow); }

  void add(Time now, const Parcel& parcel) {
    filling_.push_back(parcel);
    if (filling_.size() == kBatchVotes) flush(now);
  }

  // A batch is answered whole, so each stage shard has its own, and a slow one holds up no other.
  void flush(Time now) {
    std::ranges::stable_sort(filling_, {}, [](const Parcel& parcel) { return parcel.cast.battle; });
    std::map<LogId, std::vector<Parcel>> by_shard;
    for (const Parcel& parcel : std::exchange(filling_, {}))
      by_shard[parcel.cast.battle.shard].push_back(parcel);
    for (auto& [shard, parcels] : by_shard) send_batch(now, std::move(parcels));
  }

 private:
  struct Batch {
    Time resend_at;
    std::vector<Parcel> parcels;
    bool answered = false;
  };

  void send_batch(Time now, std::vector<Parcel> parcels) {
    protocol::BulkVotes message{next_batch_++};
    for (const Parcel& parcel : parcels) {
      const auto& [battle, vote, first_sent, duplicate] = parcel.cast;
      if (message.groups.empty() || message.groups.back().battle != battle) {
        message.groups.push_back({battle});
        voter_.recorder_.use_edge(battle, edge(), now);
      }
      message.groups.back().ids.push_back(vote.id);
      message.groups.back().hosts.push_back(vote.host);
      message.groups.back().gifts.push_back(vote.gift);
    }
    if (!owes_since_) {
      owes_since_ = now;
      expect_answer(now);
    }
    batches_[message.batch] = {now + voter_.timeout_, std::move(parcels)};
    send(message);
    socket_->review_deadline();
  }

  void received(Time now, uint8_t type, std::string_view message) override {
    if (type != protocol::BulkAnswers::kType) return;
    succeed();
    const auto [number, answers] = wire::decode<protocol::BulkAnswers>(message.substr(1));
    const auto batch = batches_.find(number);
    if (batch != batches_.end()) settle(now, batch, answers);
    owes_since_ = number + 1 == next_batch_ || batches_.empty() ? std::nullopt : std::optional(now);
  }

  // Votes with no lasting verdict stay in the batch until its resend.
  void settle(Time now, std::map<uint32_t, Batch>::iterator batch, const std::vector<VoteAnswer>& answers) {
    std::vector<Parcel>& parcels = batch->second.parcels;
    if (answers.size() != parcels.size())
      throw Refusal(Code::malformed, "a batch has too many or few answers");
    const std::vector<Parcel> sent = std::exchange(parcels, {});
    for (size_t i = 0; i < sent.size(); ++i) {
      if (answers[i].verdict == Verdict::retry || answers[i].verdict == Verdict::rate_limited) {
        parcels.push_back(sent[i]);
      } else if (!std::exchange(*sent[i].answered, true)) {
        --voter_.open_votes_;
        voter_.answered_(now, sent[i], answers[i]);
      }
    }
    batch->second.answered = true;
    if (parcels.empty() || batch->first < next_resend_) batches_.erase(batch);
  }

  void resend_due(Time by) {
    auto batch = batches_.lower_bound(next_resend_);
    while (batch != batches_.end() && batch->second.resend_at <= by) {
      for (const Parcel& parcel : batch->second.parcels) {
        if (!*parcel.answered) voter_.queue({parcel.cast, parcel.standing, edge(), parcel.answered});
      }
      next_resend_ = batch->first + 1;
      batch = batch->second.answered ? batches_.erase(batch) : std::next(batch);
    }
  }

  void opened(Time now) override { lost(now, {}); }
  void lost(Time /*now*/, const Error& /*error*/) override {
    owes_since_.reset();
    resend_due(kNever);
    batches_.clear();
  }
  // Its votes have other lines to go by.
  void suspected(Time now) override { fail(now, {Code::timeout, "the edge is silent"}); }
  void stopped(Time /*now*/, const Error& error) override {
    throw Refusal(error.code, "cannot send the platform's votes: " + error.message);
  }
  std::optional<Duration> patience() const override {
    return owes_since_ ? std::optional(kSilence) : std::nullopt;
  }
  Time next_deadline() const override {
    const auto next = batches_.lower_bound(next_resend_);
    return next == batches_.end() ? kNever : next->second.resend_at;
  }
  void run_deadlines(Time now) override { resend_due(now); }

  BulkVoter& voter_;
  std::unique_ptr<client::WebSocket> socket_;
  std::vector<Parcel> filling_;
  std::map<uint32_t, Batch> batches_;
  std::optional<Time> owes_since_;
  uint32_t next_batch_ = 0;
  // Those before it have been sent again, and stay only for a late answer.
  uint32_t next_resend_ = 0;
};

BulkVoter::BulkVoter(client::Network& network, const Platform& platform, check::Recorder& recorder,
                     Duration timeout, Answered answered)
    : platform_(platform),
      recorder_(recorder),
      timeout_(timeout),
      answered_(std::move(answered)),
      alarm_(network, [this](Time now) { flush(now); }) {
  for (Region region = 0; region < platform.regions(); ++region) {
    const std::vector<client::EdgeNumber>& edges = *platform.near_edges(region);
    for (size_t line = 0; line < std::min(kLines, edges.size()); ++line) {
      auto socket = std::make_unique<client::WebSocket>(network, "/v1/votes", platform.key());
      lines_.push_back(std::make_unique<Line>(*this, std::move(socket), edges[line]));
    }
  }
}

BulkVoter::~BulkVoter() = default;

void BulkVoter::send(const Parcel& parcel) {
  ++open_votes_;
  queue({parcel.cast, parcel.standing, parcel.avoid, std::make_shared<bool>()});
}

void BulkVoter::queue(Parcel parcel) {
  unsent_.push_back(std::move(parcel));
  alarm_.set_by(Time());
}

void BulkVoter::flush(Time now) {
  ++turn_;
  for (const Parcel& parcel : std::exchange(unsent_, {})) pick_line(now, parcel).add(now, parcel);
  for (const auto& line : lines_) line->flush(now);
}

BulkVoter::Line& BulkVoter::pick_line(Time now, const Parcel& parcel) {
  const size_t each = lines_.size() / platform_.regions();
  const Region region = recorder_.vantage_of(parcel.cast, parcel.standing).sides.viewer;
  const auto lines = std::span(lines_).subspan(platform_.serving(region) * each, each);
  const auto merit = [&](const Line& line) {
    return std::tuple(line.connected(), line.edge() != parcel.avoid, line.prompt(now));
  };
  Line* best = lines[turn_ % each].get();
  for (size_t i = turn_; i < turn_ + each; ++i) {
    Line& line = *lines[i % each];
    if (merit(line) > merit(*best)) best = &line;
  }
  return *best;
}

}  // namespace duelcast::load
