#include "common/burst.h"

#include <fmt/format.h>

#include <future>

#include "demo/gateway.h"
#include "load/random.h"

namespace duelcast::bench {
namespace {

using client::steady_now;

constexpr size_t kThreads = 4;
constexpr size_t kLinesPerThread = 5;
// Without a rate.
constexpr size_t kBatchesInFlightPerLine = 40;
constexpr size_t kNewVotes = 495;
constexpr size_t kRepeats = 5;
constexpr Duration kTimeToConnect = 300ms;
constexpr Duration kRetryPause = 50ms;
constexpr Duration kLongestSilence = 60s;

// One thread's share of a burst.
class Voter {
 public:
  Voter(const BurstPlan& plan, const MakeLine& make_line, size_t thread, Time start)
      : plan_(plan), batches_(std::ceil(plan.votes / kThreads / kNewVotes)), start_(start), heard_(start) {
    const auto odds = load::Odds::skewed(plan.battles, plan.skew);
    for (uint32_t& battle : battle_draws_) battle = odds.draw(random_);
    result_.counts.resize(plan.battles);
    for (size_t line = 0; line < kLinesPerThread; ++line) {
      lines_.push_back(make_line(network_, thread * kLinesPerThread + line,
                                 [this](uint32_t batch, auto answers) { take(batch, answers); }));
    }
  }

  BurstResult run() {
    while (steady_now() < start_ || !std::ranges::all_of(lines_, &Line::ready))
      wait_until(steady_now() + 1ms);
    while (acknowledged_.size() < batches_) wait_until(send_what_is_due());
    result_.seconds = to_seconds(heard_ - start_);
    return std::move(result_);
  }

 private:
  struct Batch {
    Time due;
    std::vector<Cast> votes;
    bool refused = false;
  };

  void wait_until(Time when) {
    io_.run_one_until(std::min(when, steady_now() + 1s));
    if (steady_now() > heard_ + kLongestSilence) throw std::runtime_error("votes are not being acknowledged");
  }

  Time due(size_t batch) const {
    if (plan_.votes_per_s == 0) return steady_now();
    return start_ + from_seconds(static_cast<double>(batch * kNewVotes * kThreads) / plan_.votes_per_s);
  }

  // Gives the time of the next batch. It stops now and then for the answers.
  Time send_what_is_due() {
    const auto has_room = [this] { return in_flight_ < kBatchesInFlightPerLine * lines_.size(); };
    const Time now = steady_now();
    const bool retrying = !plan_.retry_afterwards || next_batch_ == batches_;
    for (; retrying && !retries_.empty() && retries_.front().first <= now && has_room();
         retries_.pop_front()) {
      send(retries_.front().second);
    }
    const auto may_start = [&] {
      return next_batch_ < batches_ && (plan_.votes_per_s > 0 || (has_room() && retries_.empty()));
    };
    while (may_start() && due(next_batch_) <= steady_now() && steady_now() < now + 1ms) start(next_batch_++);
    const Time next = may_start() ? due(next_batch_) : kNever;
    return retrying && !retries_.empty() && has_room() ? std::min(next, retries_.front().first) : next;
  }

  // Three votes in five are for the first host.
  Cast vote(uint64_t number) const {
    const VoteId id{mix64(seed_, number), mix64(~seed_, number)};
    return {id, battle_draws_[id.low % battle_draws_.size()], static_cast<HostNumber>(id.high % 5 / 3)};
  }

  void start(uint32_t number) {
    Batch& batch = open_[number] = {due(number)};
    batch.votes.reserve(kNewVotes + kRepeats);
    for (size_t i = 0; i < kNewVotes; ++i) batch.votes.push_back(vote(number * kNewVotes + i));
    for (size_t i = 0; i < kRepeats && !acknowledged_.empty(); ++i) {
      const uint64_t earlier = acknowledged_[random_.below(acknowledged_.size())];
      batch.votes.emplace_back(vote(earlier * kNewVotes + random_.below(kNewVotes))).repeat = true;
    }
    if (plan_.battles > 1) std::ranges::sort(batch.votes, {}, &Cast::battle);
    result_.lateness.add(steady_now() - batch.due);
    send(number);
  }

  void send(uint32_t number) {
    ++in_flight_;
    lines_[number % lines_.size()]->send(number, open_.at(number).votes);
  }

  void take(uint32_t number, std::span<const VoteAnswer> answers) {
    Batch& batch = open_.at(number);
    if (answers.size() != batch.votes.size())
      throw std::runtime_error("a batch has the wrong number of answers");
    --in_flight_;
    const Time now = steady_now();
    size_t left = 0;
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].verdict == Verdict::retry) {
        batch.votes[left++] = batch.votes[i];
      } else {
        count(batch.votes[i], answers[i]);
        heard_ = now;
      }
    }
    batch.votes.resize(left);
    if (left < answers.size()) result_.acks.add(now - batch.due, answers.size() - left);
    if (now <= due(batches_)) result_.votes_in_time = result_.votes;
    if (left > 0) {
      if (!std::exchange(batch.refused, true)) result_.refusals.add(now - batch.due, left);
      retries_.emplace_back(now + kRetryPause, number);
    } else {
      acknowledged_.push_back(number);
      open_.erase(number);
    }
  }

  // A new vote may be "already counted" too, if it was sent twice on the way. The final shows if it was not.
  void count(const Cast& vote, VoteAnswer answer) {
    if (!answer.saved() || answer.host != vote.host || (vote.repeat && answer.verdict == Verdict::counted)) {
      throw std::runtime_error(fmt::format("vote {} got the wrong answer: verdict {}, host {}",
                                           to_string(vote.id), static_cast<int>(answer.verdict),
                                           answer.host));
    }
    if (vote.repeat) return;
    ++result_.counts[vote.battle][vote.host];
    ++result_.votes;
  }

  const BurstPlan& plan_;
  const uint32_t batches_;
  const Time start_;
  const uint64_t seed_ = tools::random_number();
  load::Random random_{seed_};
  std::vector<uint32_t> battle_draws_ = std::vector<uint32_t>(1U << 17U);
  boost::asio::io_context io_{1};
  client::Network network_{io_, {}};
  std::vector<std::unique_ptr<Line>> lines_;

  uint32_t next_batch_ = 0;
  size_t in_flight_ = 0;
  absl::flat_hash_map<uint32_t, Batch> open_;
  std::deque<std::pair<Time, uint32_t>> retries_;
  std::vector<uint32_t> acknowledged_;
  Time heard_;
  BurstResult result_;
};

}  // namespace

void BurstResult::merge(const BurstResult& other) {
  counts.resize(other.counts.size());
  for (size_t battle = 0; battle < counts.size(); ++battle) {
    for (const size_t host : {0, 1}) counts[battle][host] += other.counts[battle][host];
  }
  votes += other.votes;
  seconds = std::max(seconds, other.seconds);
  votes_in_time += other.votes_in_time;
  acks.merge(other.acks);
  refusals.merge(other.refusals);
  lateness.merge(other.lateness);
}

BurstResult run_burst(const BurstPlan& plan, const MakeLine& make_line,
                      const std::function<void()>& meanwhile) {
  const Time start = steady_now() + kTimeToConnect;
  std::array<std::future<BurstResult>, kThreads> shares;
  for (size_t thread = 0; thread < kThreads; ++thread) {
    shares[thread] =
        std::async(std::launch::async, [&, thread] { return Voter(plan, make_line, thread, start).run(); });
  }
  std::this_thread::sleep_for(start - steady_now());
  if (meanwhile) meanwhile();
  BurstResult result;
  for (auto& share : shares) result.merge(share.get());
  return result;
}

}  // namespace duelcast::bench
