// A viewer's votes, and the tokens under which it casts them.
#include "common/clocks/fleet_time.h"
#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// With no run to carry a Receipt, a vote that has no answer by then gets one alone.
constexpr Duration kLoneReceipt = 500ms;
// In a rush of votes, an answer waits for a segment or further answers until its vote is this old.
constexpr Duration kAnswerRide = 140ms;
static_assert(kAnswerRide + 2 * (Beat::kTick + Beat::kMoment) < deadline::kVoteAnswer);
// So many answers to NewToken may wait for the roster.
constexpr size_t kMostTokenAnswers = 1024;

}  // namespace

void Viewer::vote(const protocol::CastVote& request, bool doubled) {
  audience_.count_vote();
  if (!run_ && receipt_at_ == kNever) wake_.set_by(receipt_at_ = last_heard_ + kLoneReceipt);
  if (const std::optional<Verdict> verdict = refusal_of(request)) {
    voter_.owed()->answer_at_once(request, rights_, {*verdict});
    if (!closed_) answer_vote(request.tag, {*verdict});
    return;
  }
  const bool watches = battle() != nullptr && *battle() == request.battle;
  const bool resumes = watches && pictured_;
  const Attendee::Way way = resumes   ? Attendee::Way::resume
                            : doubled ? Attendee::Way::second
                                      : Attendee::Way::vote;
  Voting::Enrol enrol = voter_.arrive_to_vote(
      request.battle, grant_,
      {.way = way, .pictured = resumes ? *pictured_ : last_heard_, .watches = watches}, doubled);
  voter_.owed()->read(request, rights_);
  const bool rides = run_ && audience_.bunches_answers();
  const Time due = rides ? last_heard_ + kAnswerRide - outlet_.transit().round_trip() : last_heard_;
  auto give = [&audience = audience_, number = number_, owed = voter_.owed(), request,
               due](VoteAnswer answer) {
    Viewer* viewer = audience.find(number);
    if (owed->answer(request, answer) && viewer != nullptr && !viewer->closed_)
      viewer->answer_vote(request.tag, answer, due);
  };
  // A new voter learns that its vote has counted only once the roster has it.
  auto answered = [&audience = audience_, number = number_, battle = request.battle,
                   give = std::move(give)](std::span<const VoteAnswer> answers) {
    const Viewer* viewer = audience.find(number);
    prefetch(viewer, sizeof(Viewer));
    const Attendee* attendee =
        viewer != nullptr && answers[0].saved() ? viewer->voter_.newcomer_in(battle) : nullptr;
    if (attendee == nullptr) return give(answers[0]);
    audience.voters.await(*attendee, [give, answer = answers[0]](bool saved) {
      give(saved ? answer : VoteAnswer{Verdict::retry});
    });
  };
  const VoteRouter::Asker asker{uint64_t{1} << 48U | uint64_t{number_} << 16U | request.tag};
  audience_.voting.cast(request.battle, &grant_, std::array{Vote{request.id, request.host}},
                        std::move(answered), asker, std::move(enrol));
}

std::optional<Verdict> Viewer::refusal_of(const protocol::CastVote& request) {
  if (grant_.only_watches) return Verdict::forbidden;
  if (token_lapsed()) {
    ask_for_token();
    return Verdict::retry;
  }
  // A further visit costs what a Join costs.
  if (voter_.is_between_visits() && !may_tap()) return Verdict::rate_limited;
  if (audience_.allowance.admit(grant_.token, request.battle, request.id)) return std::nullopt;
  ++audience_.counters.limited;
  return Verdict::rate_limited;
}

void Viewer::answer_vote(uint16_t tag, VoteAnswer answer, Time due) {
  receipt_at_ = kNever;
  answers_due_ = outlet_.idle() ? due : std::min(answers_due_, due);
  outlet_.queue_answer(tag, answer);
  if (run_ && run_->carries_messages()) return;
  wake_.set_by(outlet_.beat().wake_at(std::max(answers_due_, audience_.node().now()), Beat::kTick));
}

void Viewer::share_answers(const BattleId& id, size_t votes) {
  outlet_.expect_answers_elsewhere(last_heard_, votes);
  if (const Battle* battle = run_ ? nullptr : audience_.battles.find(id))
    outlet_.pacer().keep_beside(battle->spec.media);
}

bool Viewer::token_lapsed() const {
  const bool expired = fleet_time(audience_.node()).earliest >= grant_.expires;
  return expired || (keys_ != nullptr && !keys_->holds(grant_.key));
}

void Viewer::ask_for_token() {
  if (!reconnect_to_renew_from_) reconnect_to_renew_from_ = last_heard_ + deadline::kVoteRetry * 3 / 2;
  if (last_heard_ >= *reconnect_to_renew_from_)
    return close(Code::timeout, "the token has lapsed: connect with a new one to vote");
  if (last_heard_ < ask_for_token_from_) return;
  outlet_.queue(protocol::TokenAnswer{Code::unauthorized});
  ask_for_token_from_ = last_heard_ + deadline::kVoteRetry / 2;
}

void Viewer::take_token(const std::string& token) {
  reconnect_to_renew_from_ = kNever;
  if (token_answers_.size() == kMostTokenAnswers) throw Refusal(Code::rate_limited, "too many new tokens");
  if (keys_ == nullptr) return token_answers_.push_back(Code::unsupported);
  if (!may_tap()) return token_answers_.push_back(Code::rate_limited);
  try {
    grant_ = keys_->check_viewer(token);
  } catch (const Refusal& refusal) {
    return token_answers_.push_back(refusal.code());
  }
  rights_ = OwedVotes::rights_of(grant_);
  token_answers_.push_back(Code::ok);
  if (run_) run_->offer_to(grant_);
  tell_tokens();
  voter_.take_token(grant_);
  // The last token may have been a spectator's, which enters no battle.
  if (battle() != nullptr && !joining_) attend({.pictured = last_heard_});
}

// A page offers votes once it is told `ok`, so the roster must have a spectator who has signed in. The client
// goes by the last answer, so none may overtake that one.
void Viewer::answer_tokens() {
  const bool waits = battle() != nullptr && (joining_ || voter_.awaits_roster(*battle()));
  const auto end = waits ? std::ranges::find(token_answers_, Code::ok) : token_answers_.end();
  for (const Code code : std::span(token_answers_.begin(), end)) outlet_.queue(protocol::TokenAnswer{code});
  token_answers_.erase(token_answers_.begin(), end);
}

void Viewer::tell_tokens() const {
  if (uses_tokens_) uses_tokens_(grant_.token, run_ ? run_->token() : grant_.token);
}

}  // namespace duelcast
