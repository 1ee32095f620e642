#include "stage/state/seating.h"

#include "common/battles/rules.h"
#include "common/feeds/devices.h"

namespace duelcast::stage {
namespace {

constexpr size_t kMostOffers = 8;
constexpr size_t kMostChoices = 8;
constexpr size_t kMostKept = 20'000;

void note_offer(SeatDevices& seat, const EncoderDial& dial, Index newest) {
  const auto known = std::ranges::find(seat.offers, dial, &SeatDevices::Offered::dial);
  if (known != seat.offers.end()) {
    known->at = newest;
    return;
  }
  if (seat.offers.size() == kMostOffers)
    seat.offers.erase(std::ranges::min_element(seat.offers, {}, &SeatDevices::Offered::at));
  seat.offers.push_back({dial, newest});
}

void note_choice(SeatDevices& seat, const Feed& feed) {
  if (feed.choice == 0) return;
  std::erase_if(seat.choices, [&](const auto& choice) { return choice.name == feed.choice; });
  if (seat.choices.size() == kMostChoices) seat.choices.erase(seat.choices.begin());
  seat.choices.push_back({feed.choice, feed.since});
}

// The `since` of an encoder that no shard has seen.
uint64_t first_date(const Devices& known, const command::OfferEncoder& offer, uint64_t ticket) {
  uint64_t rival = known.app_since;
  for (const KnownEncoder& other : known.encoders) rival = std::max(rival, other.left ? 0 : other.since);
  // A date that lies ahead is by another shard's clock, and cannot be later than a dial that is just made.
  const bool is_newest = offer.since >= rival || (rival > ticket && offer.just_dialled);
  return is_newest ? std::max(offer.since, devices::newest(known) + 1) : std::max<uint64_t>(offer.since, 1);
}

}  // namespace

void PastDevices::keep(const BattleState& state, WallMs now) {
  for (size_t host = 0; host < std::min(state.devices.size(), state.battle.hosts.size()); ++host) {
    const HostSpec& spec = state.battle.hosts[host].spec;
    const Devices known = devices::for_other_battles(state.devices[host].known);
    // A pick must last as long as the other shards' word that she had left that encoder.
    const auto has_a_past = [&](const KnownEncoder& encoder) {
      return encoder.picks > 0 || devices::has_left(known, {encoder.id});
    };
    const bool is_told_often = std::ranges::any_of(known.encoders, has_a_past);
    WallMs lasts = 0;
    for (const KnownEncoder& encoder : known.encoders) lasts = std::max(lasts, encoder.expires);
    if (spec.room.empty() || (!is_told_often && lasts <= now)) continue;
    std::erase_if(by_host, [now](const auto& each) { return each.second.end() <= now; });
    Kept& kept = by_host[seats::key_of(spec.room, spec.id)];
    devices::merge(kept.devices, known);
    devices::trim(kept.devices);
    if (is_told_often) kept.until = now + devices::kRemembered / 1ms;
    kept.lasts = std::max(kept.lasts, std::min<WallMs>(lasts, now + devices::kLongestKept / 1ms));
    if (lasts != 0 && by_host.size() > kMostKept)
      by_host.erase(
          std::ranges::min_element(by_host, {}, [](const auto& each) { return each.second.end(); }));
  }
}

Devices PastDevices::of(const HostSpec& host, WallMs now) const {
  const auto found = by_host.find(seats::key_of(host.room, host.id));
  return found != by_host.end() && now < found->second.end() ? found->second.devices : Devices();
}

void Seating::run(const command::OfferEncoder& offer, const PastDevices& past, uint64_t ticket, WallMs now) {
  const std::optional<HostNumber> number = seated(offer.host);
  if (number && offer.dial == EncoderDial()) {
    devices::merge(seat_of(*number).known, offer.known);
    return devices::trim(seat_of(*number).known);
  }
  if (!number || devices::find(offer.known, offer.dial.encoder) == nullptr) return;
  const Host& host = state_.battle.hosts[*number];
  SeatDevices& seat = seat_of(*number);
  // A feed from before format 11 has told nothing of its device.
  if (!seat.holder) seat.known.app_since = std::max(seat.known.app_since, host.since);
  devices::merge(seat.known, past.of(host.spec, now));
  devices::merge(seat.known, offer.known);
  devices::trim(seat.known, offer.dial.encoder);
  note_offer(seat, offer.dial, state_.battle.newest.value_or(0));

  KnownEncoder& encoder = *devices::find(seat.known, offer.dial.encoder);
  if (encoder.since == 0 && !encoder.left) encoder.since = first_date(seat.known, offer, ticket);
  // A holder that still asks is not silent, though a bar in the battle before may keep its chunks back.
  if (seat.holder == offer.dial) return note_chunk(*number);
  if (devices::standing(seat, offer.dial, state_.battle) == devices::Standing::live)
    give_seat(*number, offer.dial, std::min(encoder.since, ticket));
}

Feed Seating::run(const command::PickEncoder& pick, uint64_t ticket) {
  const std::optional<HostNumber> number = seated(pick.host);
  if (!number) throw Refusal(Code::unknown_host, "no host with this ID has a seat in the battle");
  const Host& host = state_.battle.hosts[*number];
  SeatDevices& seat = seat_of(*number);
  const bool is_current = pick.seen == devices::revision(seat, host);
  if (!is_current && !holds(pick, *number))
    throw Refusal(Code::precondition_failed,
                  "a device has gone live or been picked since the ETag in If-Match");
  const std::vector<EncoderDial> dials = devices::connected(seat, state_.battle);
  const auto dial = std::ranges::find(dials, pick.connection, &EncoderDial::connection);
  KnownEncoder* encoder = dial != dials.end() ? devices::find(seat.known, dial->encoder) : nullptr;
  if (is_current && pick.connection != 0 && encoder == nullptr)
    throw Refusal(Code::conflict, "that device is not connected");
  ++seat.picks;
  if (!is_current) return {};

  const uint64_t since = std::max(ticket, devices::newest(seat.known) + 1);
  if (pick.connection == 0) {
    seat.known.app_since = since;
    give_seat(*number, std::nullopt, ticket);
    return clear_tile(*number);
  }
  // The other connection may dial again, and would then look like this one.
  const bool has_twin =
      encoder->only_connection != 0 || std::ranges::count(dials, dial->encoder, &EncoderDial::encoder) > 1;
  ++encoder->picks;
  encoder->since = since;
  encoder->left = false;
  encoder->only_connection = has_twin ? dial->connection : 0;
  encoder->picked_by_dial = 0;
  if (seat.holder == *dial) return {};
  give_seat(*number, *dial, ticket);
  return clear_tile(*number);
}

Feed Seating::run(const command::LeaveSeat& leave) {
  const std::optional<HostNumber> number = seated(leave.host);
  if (!number) return {};
  SeatDevices& seat = seat_of(*number);
  std::erase_if(seat.offers, [&](const auto& offer) { return offer.dial.connection == leave.connection; });
  const Feed& feed = state_.timeline.seats[*state_.battle.hosts[*number].seat].feed;
  if (feed.ticket == 0 || feed.id != leave.feed) return {};
  seat.moving = true;
  if (leave.how != command::LeaveSeat::How::soon) seat.fed_at.reset();
  return leave.how == command::LeaveSeat::How::stopped ? clear_tile(*number) : Feed();
}

void Seating::note_feed(HostNumber host, const Feed& feed) {
  if (feed.of_encoder) return;
  SeatDevices& seat = seat_of(host);
  if (KnownEncoder* left = seat.holder ? devices::find(seat.known, seat.holder->encoder) : nullptr)
    left->left = true;
  seat.known.app_since = std::max(seat.known.app_since, feed.since);
  // That connection is about to be ended, so she must not be offered it.
  std::erase_if(seat.offers, [&](const auto& offer) { return offer.dial == seat.holder; });
  seat.holder.reset();
  note_choice(seat, feed);
  note_chunk(host);
}

bool Seating::holds(const command::PickEncoder& pick, HostNumber host) {
  const SeatDevices& seat = seat_of(host);
  if (!seat.holder)
    return pick.connection == 0 && state_.timeline.seats[*state_.battle.hosts[host].seat].feed.ticket == 0;
  return seat.holder->connection == pick.connection && !devices::has_left(seat.known, *seat.holder);
}

SeatDevices& Seating::seat_of(HostNumber host) {
  if (state_.devices.size() <= host) state_.devices.resize(host + 1);
  return state_.devices[host];
}

std::optional<HostNumber> Seating::seated(const std::string& id) const {
  const Host* host = find_host(state_.battle, id);
  if (host == nullptr || !host->seat || state_.battle.phase == Phase::ended) return std::nullopt;
  return host - state_.battle.hosts.data();
}

// Host::since rises, so the last device's feed is refused from now on.
void Seating::give_seat(HostNumber host, const std::optional<EncoderDial>& dial, uint64_t since) {
  SeatDevices& seat = seat_of(host);
  // One without a date has yet to ask, and may be a later choice.
  for (KnownEncoder& other : seat.known.encoders)
    other.left |= other.since != 0 && (!dial || other.id != dial->encoder);
  seat.holder = dial;
  seat.fed_at = dial ? std::optional(state_.battle.newest.value_or(0)) : std::nullopt;
  seat.moving = false;
  uint64_t& hosts_since = state_.battle.hosts[host].since;
  hosts_since = std::max(hosts_since + 1, since);
}

Feed Seating::clear_tile(HostNumber host) {
  const Seat seat = *state_.battle.hosts[host].seat;
  const Feed feed = state_.timeline.seats[seat].feed;
  // Some of its chunks may still be on their way into the log.
  uint64_t& ended = state_.timeline.ended_tickets[host];
  ended = std::max(ended, feed.ticket);
  state_.timeline.vacate(seat);
  return feed;
}

}  // namespace duelcast::stage
