#include "edge/close/crowd.h"

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

using roster::Entry;
using roster::Name;

// Before the close, a change that nobody waits for is reported within this time.
constexpr Duration kLeisure = 500ms;
// After a use of HTTP, the edge counts as serving it for this long. A crowd lasts long enough to report the
// end.
constexpr Duration kServesHttp = roster::kVotedLately - 2 * roster::kReportEvery;

RosterReporter::Standing standing_of(const roster::Visit& run) {
  using enum RosterReporter::Standing;
  if (!run.counted) return withdrawn;
  return run.state == roster::Visit::State::left ? left : run.cleared_for_now() ? heard : open;
}

}  // namespace

Crowd::Crowd(Node& node, Battles& battles, const Battle& battle)
    : reporter(node, battles, battle.id, [this] { return summarize(); }),
      node_(node),
      battle_(battle.id),
      allows_overtime_(battle.spec.overtime_ms > 0),
      summary_{.overtime = battle.overtime} {}

Duration Crowd::haste() const { return closing() || draining_ ? 0us : kLeisure; }

bool Crowd::too_late() const { return node_.now() >= hear_from_ && (summary_.overtime || !allows_overtime_); }

bool Crowd::serves_http() const { return used_http_ >= node_.now() - kServesHttp; }

Person& Crowd::person_of(Name name) { return people_.try_emplace(name, name).first->second; }

std::pair<Person*, Probing*> Crowd::find(const Attendee& attendee) {
  const auto found = attendee.name ? people_.find(*attendee.name) : people_.end();
  Probing* const socket = found != people_.end() ? found->second.find(attendee) : nullptr;
  return {socket != nullptr ? &found->second : nullptr, socket};
}

void Crowd::change(Person& person, Visit& visit, const auto& edit) {
  const roster::Visit before = visit.run();
  edit();
  const roster::Visit& run = visit.run();
  visit.set_number(reporter.restate(run.number, standing_of(run)));
  person.recount(before, visit, summary_);
  const bool opens = run.counted && ((visit.open() && (!before.counted || before.state != run.state)) ||
                                     run.number != before.number);
  if (opens) visit.set_report(reporter.next());
  if (person.passless && visit.listed() && run.number != 0 && run.number != before.number)
    reporter.note_passless(run.number, run.id);
  reporter.note(opens ? 0us : haste());
  note_entry(person, before.state == roster::Visit::State::open && run.number == before.number &&
                         run.state == roster::Visit::State::signed_off);
}

void Crowd::note_entry(const Person& person, bool by_last_ping) {
  by_last_ping ? reporter.note_answer(person.name, person.entry, haste())
               : reporter.note(person.name, person.entry, haste());
}

void Crowd::apply(Person& person, uint64_t run, Visit::Event event) {
  if (Visit* visit = person.find(run)) change(person, *visit, [&] { visit->take(event); });
}

void Crowd::flag(Person& person, Entry::Flag flag) {
  if (person.entry.has(flag)) return;
  person.entry.flags |= flag;
  note_entry(person, flag == Entry::kThrough);
}

void Crowd::restate(Person& person, Time missed) {
  Entry& entry = person.entry;
  const Entry::State state = person.presence();
  if (std::exchange(entry.state, state) == state) return;
  if (state == Entry::State::silent) entry.flags |= Entry::kSingled;
  if (!entry.connected()) {
    const Time heard = std::max(person.goodbye, std::min(person.heard, missed));
    entry.heard.set(reporter.stamp_of(person.signed_out() ? missed : heard));
    entry.missed.set(reporter.stamp_of(missed));
  }
  note_entry(person, state == Entry::State::answered);
}

Probing& Crowd::add_socket(Person& person, Attendee& attendee) {
  const Time now = used_ = node_.now();
  attendee.name = person.name;
  Probing* socket = person.find(attendee);
  if (socket == nullptr) {
    socket = &person.sockets.emplace_back(Probing{.attendee = &attendee, .came = now, .heard = now});
    present_ += person.sockets.size() == 1 ? 1 : 0;
  }
  socket->restart();
  socket->renews_from = attendee.renews_from;
  socket->only_watches = attendee.only_watches;
  if (person.entry.state == Entry::State::none) person.entry.came.set(reporter.stamp_of(now));
  person.entry.person = attendee.person;
  person.holder = attendee.holder;
  person.passless |= attendee.passless;
  if (attendee.traceable) person.entry.flags |= Entry::kTraceable;
  if (closing()) round_.set_by(std::max(hear_from_, now + kRoundGap));
  return *socket;
}

void Crowd::drop_socket(Person& person, const Probing& socket, bool in_good_order) {
  const Time now = used_ = node_.now();
  const VoterLine* line = socket.attendee->line;
  person.heard = std::max({person.heard, socket.heard, line != nullptr ? line->last_heard() : kLongAgo});
  if (in_good_order) person.goodbye = now;
  person.sockets.erase(&socket);
  present_ -= person.sockets.empty() ? 1 : 0;
  restate(person, now);
  reporter.note(haste());
}

Visit* Crowd::visit_of(const Attendee& attendee) {
  Person* const person = find(attendee).first;
  return person != nullptr ? person->find(attendee.run) : nullptr;
}

Visit& Crowd::visit_for(Person& person, Attendee& attendee) {
  const bool listed = attendee.visit != 0 && reporter.keeps(person.name) && person.can_list(attendee.visit);
  attendee.run = listed ? attendee.visit : ++last_own_id_;
  Visit& visit = person.visit(attendee.run, listed);
  visit.hold();
  return visit;
}

Visit::Event Crowd::coming_of(const Attendee& attendee) const {
  return attendee.way == Attendee::Way::idle || too_late() ? Visit::Event::passed_by : Visit::Event::came;
}

void Crowd::begin_visit(Person& person, Attendee& attendee, bool has_pass) {
  const bool counts = has_pass || coming_of(attendee) == Visit::Event::came;
  const bool listed = visit_for(person, attendee).listed();
  // Nothing could tie an unlisted run to the one that its first connection has.
  const bool repeats = attendee.way == Attendee::Way::second && reporter.keeps(person.name);
  if (!listed && (!counts || repeats)) return person.release(std::exchange(attendee.run, 0));
  if (attendee.moved() && person.entry.runs == 0) person.entry.flags |= Entry::kResumed;
  if (attendee.moved() && !listed) ++summary_.repeats;
}

void Crowd::enter(Name name, Attendee& attendee, const std::optional<roster::Pass>& pass) {
  const Time now = node_.now();
  Person& person = person_of(name);
  Entry& entry = person.entry;
  Probing& socket = add_socket(person, attendee);
  if (attendee.way != Attendee::Way::join || attendee.travelled || pass || person.sockets.size() > 1)
    entry.flags |= Entry::kSingled;
  if (!entry.has(Entry::kSingled) && !std::exchange(person.in_audience, true))
    reporter.note_audience(++audience_);
  if (attendee.moved()) entry.pictured.set(reporter.stamp_of(attendee.pictured));
  // Its screen shows no time, unless overtime comes.
  const bool latecomer = attendee.way == Attendee::Way::join && attendee.run == 0 && !pass &&
                         now >= hear_from_ && person.find(attendee.visit) == nullptr;
  if (person.find(attendee.run) == nullptr && !(latecomer && too_late()))
    begin_visit(person, attendee, pass.has_value());
  apply(person, attendee.run, coming_of(attendee));
  if (latecomer) {
    socket.answered = socket.through = true;
    entry.flags |= Entry::kThrough;
    apply(person, attendee.run, Visit::Event::came_late);
  }
  if (Visit* visit = person.find(attendee.run); visit != nullptr && pass) {
    change(person, *visit, [&] {
      visit->take(Visit::Event::took_over);
      visit->set_number(reporter.take_over(*pass, visit->run().number));
    });
  }
  restate(person, now);
  reporter.note(name, entry, attendee.way == Attendee::Way::idle ? haste() : 0us);
}

void Crowd::part(Attendee& attendee) {
  using enum Attendee::Parting;
  const auto [person, socket] = find(attendee);
  if (person == nullptr) return;
  drop_socket(*person, *socket, attendee.parting > went_away);
  if (attendee.parting == went_away) {
    closed_tabs_.add(node_.now(), person->name);
    if (present_ <= kSmallCrowd) round_.set_by(node_.now() + kRoundGap);
  }
  Visit* const visit = person->find(attendee.run);
  if (visit == nullptr) return;
  if (attendee.parting == unserved) change(*person, *visit, [&] { visit->withdraw(); });
  if (attendee.parting == banned && node_.format() >= 12) flag(*person, Entry::kBanned);
  if (attendee.parting >= left) {
    clear(*person, attendee, Visit::Event::left, attendee.parted_at);
  } else if (visit->run().counted && visit->open()) {
    flag(*person, Entry::kSingled);
  }
  person->release(attendee.run);
}

// One who is silent will not get that word.
void Crowd::send_on(const Attendee& attendee, std::span<const std::string> named) {
  const Probing* const socket = find(attendee).second;
  const std::optional<roster::Pass> pass = pass_of(attendee);
  if (pass && !socket->through && !socket->silent) sent_on_.add(node_.now(), pass->number, named);
}

// The visit keeps its number, or its pass would go stale.
void Crowd::take_token(Name name, Attendee& attendee) {
  const auto [last, socket] = find(attendee);
  if (last == nullptr) return;
  if (name == last->name) {
    socket->only_watches = attendee.only_watches;
    if (!attendee.only_watches) apply(*last, attendee.run, coming_of(attendee));
    return restate(*last, node_.now());
  }
  drop_socket(*last, *socket, true);
  Person& next = person_of(name);
  add_socket(next, attendee);
  next.entry.flags |= last->entry.flags & Entry::kSingled;
  if (Visit* old = last->find(attendee.run)) {
    Visit& visit = visit_for(next, attendee);
    change(next, visit, [&] {
      visit.take(coming_of(attendee));
      // Two numbers of one visit are tied by its ID.
      if (visit.run().number != 0) return flag(*last, Entry::kSingled), flag(next, Entry::kSingled);
      change(*last, *old, [&] { old->hand_over(visit); });
    });
    last->release(old->id());
  }
  restate(next, node_.now());
  reporter.note(name, next.entry, 0us);
}

void Crowd::single_out(const Attendee& attendee) {
  if (Person* person = find(attendee).first) flag(*person, Entry::kSingled);
}

void Crowd::hear(const Attendee& attendee, Time ping, Votes votes) {
  const auto [person, socket] = find(attendee);
  if (person == nullptr || ping < socket->asked) return;
  const Time now = node_.now();
  socket->silent = false;
  socket->asked = ping < socket->pinged ? socket->pinged : kNever;
  socket->overdue = ping < socket->pinged ? now + roster::kPongWait : kNever;
  if (socket->last_ping && ping >= socket->pinged && !socket->through) {
    socket->answered = true;
    socket->through = votes != Votes::unknown && socket->saw_zero;
    if (socket->through) clear(*person, attendee, Visit::Event::answered, attendee.owed->point());
  }
  const Visit* visit = person->find(attendee.run);
  if (votes == Votes::all_answered && attendee.only_watches && visit != nullptr && visit->listed() &&
      visit->open())
    apply(*person, attendee.run, Visit::Event::signed_out);
  restate(*person, now);
  closed_tabs_.take_answer(socket->came, ping, [this](Time when, Name name) {
    const auto gone = people_.find(name);
    if (gone == people_.end()) return;
    gone->second.goodbye = std::max(gone->second.goodbye, when);
    restate(gone->second, when);
  });
}

void Crowd::clear(Person& person, const Attendee& attendee, Visit::Event word, OwedVotes::Point at) {
  Clearing clearing{person.name, attendee.run, word, attendee.owed, at};
  const bool may_wait = person.has_room_for_a_clearing();
  ++person.clearings;
  if (Visit* visit = person.find(attendee.run)) visit->hold();
  if (settle(clearing, may_wait)) return;
  clearings_.push_back(std::move(clearing));
  if (!settle_.pending()) settle_.set_soon();
}

// A refused vote voids an answer to a ping, which can be asked for again. A Leave cannot, so it waits for the
// vote to come again on its socket.
bool Crowd::settle(const Clearing& clearing, bool may_wait) {
  using enum OwedVotes::Owing;
  const auto& [name, run, word, owed, at] = clearing;
  const OwedVotes::Owing owing = owed->in(battle_, at);
  const bool leaves = word == Visit::Event::left;
  const bool is_void = owed->has_given_up_since(at) || (owing == refused && (!leaves || owed->hung_up())) ||
                       (owing != nothing && !may_wait);
  if (!is_void && owing != nothing) return false;
  Person& person = people_.at(name);
  --person.clearings;
  if (is_void) {
    for (Probing& socket : person.sockets) socket.through &= socket.attendee->owed != owed;
    flag(person, Entry::kSingled);
  } else {
    if (!leaves) flag(person, Entry::kThrough);
    apply(person, run, word);
    reporter.note(haste());
  }
  person.release(run);
  return true;
}

void Crowd::settle_clearings() {
  std::erase_if(clearings_, [this](const Clearing& clearing) { return settle(clearing, true); });
  if (!clearings_.empty()) settle_.set_in(closing() ? deadline::kEdgeBatch : deadline::kVoteAnswer);
}

uint64_t Crowd::note(Name name, uint64_t visit_id, HttpUse use) {
  using enum Visit::Event;
  const Time now = used_ = node_.now();
  if (use == HttpUse::watch && too_late()) return 0;
  if (use < HttpUse::goodbye) used_http_ = now;
  if (use == HttpUse::send_vote || use == HttpUse::vote) voted_ = now;
  const roster::Stamp stamp = reporter.stamp_of(now);
  Person& person = person_of(name);
  Entry& entry = person.entry;
  // A name's further visits share the run of its requests without one, so none of them can end it.
  const bool surplus = visit_id != 0 && !person.can_list(visit_id >> 1U);
  Visit& known = person.visit((visit_id == 0 || surplus ? name : visit_id) >> 1U, true);
  const auto facts = [&](const Visit& of) {
    return std::tuple(entry.flags, of.run().state, of.run().counted, of.run().glance);
  };
  const auto before = facts(known);
  Visit visit = known;
  entry.flags |= Entry::kHttp | Entry::kSingled | (use == HttpUse::open_hls ? Entry::kPlayer : 0);
  if (use == HttpUse::watch) {
    visit.date_fetch(stamp, visit_id == 0);
    visit.take(fetched);
  } else if (use == HttpUse::send_vote) {
    visit.date_fetch(stamp, false);
    visit.take(fetched);
    entry.voted.set(stamp);
  } else {
    visit.date_call(stamp);
    visit.take(use == HttpUse::banned ? passed_by : called);
    if (use >= HttpUse::sign_off && !surplus) visit.take(use == HttpUse::sign_off ? answered : left);
    entry.flags &= ~Entry::kHttpSignedOff;
    if (use >= HttpUse::goodbye) entry.flags |= Entry::kHttpSignedOff;
    // The first opening of HLS is dated by `came`.
    if (use != HttpUse::open_hls || entry.came) entry.voted.set(stamp);
  }
  if (!entry.came) entry.came.set(stamp);
  const bool changed = before != facts(visit);
  if (use == HttpUse::watch) {
    const bool stale = entry.state == Entry::State::none && *entry.heard < stamp - roster::kQuiet;
    if (!changed && !stale) return (known = visit).report();
    if (stale) entry.heard.set(stamp);
  }
  change(person, known, [&] { known = visit; });
  if (const roster::Number number = known.run().number; number != visit.run().number && number != 0)
    reporter.note_http(number, known.id());
  if (changed) {
    known.set_report(reporter.next());
    reporter.note(0us);
  }
  return known.report();
}

void Crowd::note_poll(bool opens) {
  opens ? poll_gaps_.note_opening(node_.now()) : void(players_lag_ |= poll_gaps_.note_poll(node_.now()));
  if (!serves_http()) reporter.note(0us);
  used_http_ = used_ = node_.now();
  summary_.polled.set(reporter.stamp_of(used_));
  if (closing()) reporter.note(deadline::kCallEvery);
}

uint64_t Crowd::report_of(const Attendee& attendee) {
  const Visit* visit = visit_of(attendee);
  return visit != nullptr ? visit->report() : 0;
}

bool Crowd::has_enrolled(Name name) const {
  const auto found = people_.find(name);
  const auto stays = [](const Visit& visit) {
    return visit.run().counted && visit.run().state != roster::Visit::State::left;
  };
  return found != people_.end() && std::ranges::any_of(found->second.visits, stays);
}

std::optional<roster::Pass> Crowd::pass_of(const Attendee& attendee) {
  const Visit* visit = visit_of(attendee);
  if (visit == nullptr || visit->run().number == 0) return std::nullopt;
  return roster::Pass{reporter.life(), visit->run().number};
}

void Crowd::set_overtime(bool overtime) {
  if (std::exchange(summary_.overtime, overtime) == overtime) return;
  called_ = kLongAgo;
  hear_from_ = kNever;
  summary_.signed_off = 0;
  reporter.void_heard();
  std::erase_if(clearings_, [this](const Clearing& clearing) {
    if (clearing.word == Visit::Event::left) return false;
    Person& person = people_.at(clearing.name);
    --person.clearings;
    person.release(clearing.run);
    return true;
  });
  for (auto& [name, person] : people_) {
    for (Probing& socket : person.sockets) socket.restart();
    for (Visit& visit : person.visits) visit.take(Visit::Event::overtime);
    person.entry.reopen();
    // One who was heard and has gone since is open again, and may be at another edge.
    if (person.sockets.empty() && person.entry.runs > person.entry.cleared)
      person.entry.flags |= Entry::kSingled;
    reporter.note(name, person.entry, kLeisure);
  }
  reporter.note(kLeisure);
}

}  // namespace duelcast
