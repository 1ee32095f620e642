#include "load/audience.h"

#include "load/scripted_viewer.h"

namespace duelcast::load {

Audience::Audience(Context& context, Share share, uint64_t key, size_t slots)
    : context_(context),
      share_(share),
      key_(key),
      random_(context.scenario.seed, share.part),
      tastes_(context.scenario.viewers),
      receptions_(context.record.taps),
      bulk_(context.network, context.platform, share, context.scenario.votes.timeout,
            [this](Time now, const BulkVoter::Parcel& parcel, VoteAnswer answer) {
              context_.recorder.vote_answered(now, parcel.cast, answer, parcel.timed);
              answered(now, parcel, answer, {});
            }),
      duplicate_alarm_(context.network, [this](Time now) { send_duplicates(now); }),
      viewers_(slots / share.parts + 1) {}

Audience::~Audience() = default;

void Audience::perform(Time now, const Action& action) {
  std::shared_ptr<ScriptedViewer>& viewer = viewers_[action.slot / share_.parts];
  switch (action.kind) {
    case Action::Kind::arrive:
      replace(now, viewer, std::make_shared<ScriptedViewer>(*this, action));
      return viewer->arrive(context_.zero == kNever ? now : context_.zero + action.at);
    case Action::Kind::leave:
      return replace(now, viewer, nullptr);
    case Action::Kind::drop_viewer:
      return viewer->drop(now, context_.zero + action.until);
    case Action::Kind::vote_background:
    case Action::Kind::vote_burst:
      return vote(now, action, *viewer);
    default:
      return viewer->tap(now, action);
  }
}

void Audience::replace(Time now, std::shared_ptr<ScriptedViewer>& place,
                       std::shared_ptr<ScriptedViewer> fresh) {
  if (place) place->leave(now);
  place = std::move(fresh);
}

void Audience::vote(Time now, const Action& action, ScriptedViewer& viewer) {
  const VoteId id{mix64(key_, action.draw), action.draw};
  if (action.gift == 0) return viewer.vote(now, action, id);
  const Vote gift{id, action.host, action.gift};
  context_.platform.when_created(action.battle, [this, battle = action.battle, gift] {
    const client::Cast cast{context_.platform.id(battle), gift, client::steady_now()};
    context_.recorder.vote_sent(cast);
    bulk_.send({cast});
  });
}

void Audience::answered(Time now, BulkVoter::Parcel parcel, VoteAnswer answer,
                        std::weak_ptr<ScriptedViewer> voter) {
  const Scenario::Votes& votes = context_.scenario.votes;
  if (parcel.cast.duplicate || !answer.saved()) return;
  if (!Random(parcel.cast.vote.id.high).chance(votes.duplicate_share)) return;
  parcel.cast.duplicate = true;
  duplicates_.push_back({now + votes.timeout, parcel, std::move(voter)});
  duplicate_alarm_.set_by(now + votes.timeout);
}

void Audience::send_duplicates(Time now) {
  for (; !duplicates_.empty() && duplicates_.front().due <= now; duplicates_.pop_front()) {
    const Duplicate& duplicate = duplicates_.front();
    const auto voter = duplicate.voter.lock();
    if (!voter || goes_elsewhere() || !voter->resend(now, duplicate.parcel.cast))
      bulk_.send(duplicate.parcel);
  }
  if (!duplicates_.empty()) duplicate_alarm_.set(duplicates_.front().due);
}

void Audience::wind_down(Time now, bool overdue) {
  for (auto& viewer : viewers_) {
    if (!viewer || !(overdue || viewer->impaired())) continue;
    viewer->give_up_on_final(now);
    replace(now, viewer, nullptr);
  }
}

void Audience::dismiss_all(Time now) {
  for (auto& viewer : viewers_) replace(now, viewer, nullptr);
}

bool Audience::idle() const {
  return std::ranges::all_of(viewers_, [](const auto& viewer) { return !viewer || viewer->finished(); });
}

size_t Audience::open_votes() const {
  size_t open = bulk_.open_votes() + duplicates_.size();
  for (const auto& viewer : viewers_) open += viewer ? viewer->open_votes() : 0;
  return open;
}

std::optional<Audience::Seen> Audience::sample(Random& random) const {
  const size_t first = random.below(viewers_.size());
  for (size_t i = first; i < first + viewers_.size(); ++i) {
    const auto& viewer = viewers_[i % viewers_.size()];
    if (const auto seen = viewer && !viewer->impaired() ? viewer->newest() : std::nullopt) return seen;
  }
  return std::nullopt;
}

}  // namespace duelcast::load
