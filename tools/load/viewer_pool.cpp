#include "load/viewer_pool.h"

#include "load/scripted_viewer.h"

namespace duelcast::load {
namespace {

constexpr Duration kLongestJourney = 1s;
// Closing so many sockets takes about 4 ms, in which the hosts' chunks wait.
constexpr size_t kDismissedAtOnce = 100;

}  // namespace

ViewerPool::ViewerPool(Context& context, Share share, uint64_t key)
    : context_(context),
      key_(key),
      random_(context.scenario.seed, share.part),
      tastes_(context.scenario.viewers),
      receptions_(context.record.taps.receptions),
      plain_receptions_(context.record.taps.plain_receptions),
      bulk_(context.network, context.platform, context.recorder, context.scenario.votes.timeout,
            [this](Time now, const BulkVoter::Parcel& parcel, VoteAnswer answer) {
              context_.recorder.vote_answered(now, parcel.cast, answer, parcel.standing);
              answered(now, parcel, answer, {});
            }),
      duplicate_alarm_(context.network, [this](Time now) { send_duplicates(now); }) {}

ViewerPool::~ViewerPool() = default;

void ViewerPool::perform(Time now, const Action& action) {
  switch (action.kind) {
    case Action::Kind::arrive: {
      dismiss(now, action.slot);
      const auto viewer = viewers_[action.slot] = std::make_shared<ScriptedViewer>(*this, action);
      return viewer->arrive(now < context_.zero ? now : context_.zero + action.at, action.edge);
    }
    case Action::Kind::leave:
      return dismiss(now, action.slot);
    case Action::Kind::drop_viewer:
      return viewers_.at(action.slot)->drop(now, context_.zero + action.until);
    case Action::Kind::dip:
      return viewers_.at(action.slot)->dip(now, context_.zero + action.until, action.ratio);
    case Action::Kind::hold:
      return viewers_.at(action.slot)->hold_packets(now, context_.zero + action.until);
    case Action::Kind::vote_background:
    case Action::Kind::vote_burst:
      return vote(now, action, *viewers_.at(action.slot));
    default:
      return viewers_.at(action.slot)->tap(now, action);
  }
}

void ViewerPool::expect(std::span<const Action> actions) const {
  for (int step = 0; step < 3; ++step) {
    for (const Action& action : actions) {
      if (const auto found = viewers_.find(action.slot); found != viewers_.end())
        found->second->load_ahead(step);
    }
  }
}

void ViewerPool::dismiss(Time now, Slot slot) {
  if (const auto place = viewers_.extract(slot)) place.mapped()->leave(now);
}

void ViewerPool::vote(Time now, const Action& action, ScriptedViewer& viewer) {
  VoteId id{mix64(key_, action.draw), action.draw};
  if (action.gift == 0) {
    // A vote that was held comes here again, and a gift may have taken its ID already.
    if (context_.scenario.votes.gift_share > 0 && action.at > last_free_at_)
      last_free_ids_[action.battle] = id;
    last_free_at_ = std::max(last_free_at_, action.at);
    return viewer.vote(now, action, id);
  }
  // A vote is named by its kind too, so both must count.
  if (const auto free = last_free_ids_.extract(action.battle)) id = free.mapped();
  const Vote gift{id, action.host, action.gift};
  context_.platform.when_created(action.battle, [this, battle = action.battle, gift] {
    const client::Cast cast{context_.platform.id(battle), gift, client::steady_now()};
    context_.recorder.vote_sent(cast);
    bulk_.send({cast});
  });
}

void ViewerPool::answered(Time now, BulkVoter::Parcel parcel, VoteAnswer answer,
                          std::weak_ptr<ScriptedViewer> voter) {
  const Scenario::Votes& votes = context_.scenario.votes;
  if (parcel.cast.duplicate || !answer.saved()) return;
  if (!Random(parcel.cast.vote.id.high).chance(votes.duplicate_share)) return;
  parcel.cast.duplicate = true;
  duplicates_.push_back({now + votes.timeout, parcel, std::move(voter)});
  duplicate_alarm_.set_by(now + votes.timeout);
}

void ViewerPool::send_duplicates(Time now) {
  for (; !duplicates_.empty() && duplicates_.front().due <= now; duplicates_.pop_front()) {
    const Duplicate& duplicate = duplicates_.front();
    const auto voter = duplicate.voter.lock();
    if (!voter || goes_elsewhere() || !voter->resend(now, duplicate.parcel.cast))
      bulk_.send(duplicate.parcel);
  }
  if (!duplicates_.empty()) duplicate_alarm_.set(duplicates_.front().due);
}

void ViewerPool::open_roads(Agenda& agenda, const std::vector<Roads::Endpoint>& parts,
                            client::EdgeNumber own) {
  agenda_ = &agenda;
  roads_.emplace(context_.network.io(), parts, own, [this](std::string_view packed) { welcome(packed); });
}

bool ViewerPool::has_road_to(client::EdgeNumber edge) const {
  return roads_ && !keeps_viewers_ && roads_->lead_to(edge) && agenda_->can_withdraw() &&
         context_.elapsed(client::steady_now()) + kLongestJourney <
             context_.scenario.calm_from() + kLastWatch;
}

bool ViewerPool::book(std::weak_ptr<ScriptedViewer> viewer, client::EdgeNumber edge) {
  if (!has_road_to(edge)) return false;
  booked_.push_back(std::move(viewer));
  departure_.set_by(Time());
  return true;
}

void ViewerPool::send_off() {
  for (const auto& booked : std::exchange(booked_, {})) {
    const auto viewer = booked.lock();
    const auto edge = viewer ? viewer->set_out() : std::nullopt;
    if (!edge) continue;
    Action arrival = viewer->arrival();
    std::vector<Action> actions = agenda_->withdraw(arrival.slot);
    std::string packed;
    client::Luggage luggage(packed);
    Time set_out = client::steady_now();
    luggage(set_out, arrival, actions, *viewer);
    roads_->send(*edge, packed);
    viewers_.erase(arrival.slot);
    travelled_.insert(context_.plan[arrival.battle].rank);
    context_.record.notes.incidents[kDepartures] = ++departures_;
  }
}

void ViewerPool::welcome(std::string_view packed) {
  wire::Reader reader(packed);
  client::Luggage luggage(reader);
  Action arrival;
  std::vector<Action> actions;
  Time set_out;
  luggage(set_out, arrival, actions);
  const Duration journey = client::steady_now() - set_out;
  if (journey > kLongestJourney) {
    ++context_.record.notes.incidents[journey > 10s ? "viewers who took over 10 s to reach another part"
                                                    : "viewers who took 1 to 10 s to reach another part"];
  }
  arrival.slot = agenda_->adopt(actions);
  ScriptedViewer& viewer = *(viewers_[arrival.slot] = std::make_shared<ScriptedViewer>(*this, arrival));
  luggage(viewer);
  viewer.note_journey(set_out + journey, journey);
  travelled_.insert(context_.plan[arrival.battle].rank);
  context_.record.notes.incidents[kWelcomes] = ++welcomes_;
}

void ViewerPool::wind_down(Time now, bool overdue) {
  absl::erase_if(viewers_, [&](const auto& place) {
    ScriptedViewer& viewer = *place.second;
    if (!overdue && !viewer.impaired()) return false;
    viewer.give_up_on_final(now);
    viewer.leave(now);
    return true;
  });
}

bool ViewerPool::dismiss_some(Time now) {
  size_t left = kDismissedAtOnce;
  for (auto place = viewers_.begin(); place != viewers_.end() && left > 0; --left) {
    place->second->leave(now);
    viewers_.erase(place++);
  }
  return viewers_.empty();
}

bool ViewerPool::idle() const {
  return std::ranges::all_of(viewers_, [](const auto& viewer) { return viewer.second->finished(); });
}

size_t ViewerPool::open_votes() const {
  size_t open = bulk_.open_votes() + duplicates_.size();
  for (const auto& [slot, viewer] : viewers_) open += viewer->open_votes();
  return open;
}

std::optional<ViewerPool::Seen> ViewerPool::sample(Random& random) const {
  auto place = std::next(viewers_.begin(), random.below(viewers_.size()));
  for (size_t left = viewers_.size(); left > 0; --left, ++place) {
    if (place == viewers_.end()) place = viewers_.begin();
    const ScriptedViewer& viewer = *place->second;
    const auto seen = viewer.impaired() ? std::nullopt : viewer.newest();
    if (seen && context_.platform.owns(seen->battle)) return seen;
  }
  return std::nullopt;
}

}  // namespace duelcast::load
