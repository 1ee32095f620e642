#include "stage/state/shard_state.h"

#include <ranges>

#include "base/wire.h"
#include "common/battles/rules.h"
#include "stage/state/entry_rules.h"
#include "stage/state/thaw.h"

namespace duelcast::stage {
namespace {

Staged* look_up(const auto& index, const auto& key) {
  const auto found = index.find(key);
  return found == index.end() ? nullptr : found->second;
}

void write(std::string& snapshot, const BattleState& state, Format format) {
  wire::Writer(snapshot, format).put(state);
}

Format read_format(wire::Reader& reader) {
  const auto format = reader.get<Format>();
  invariant(format >= 1 && format <= kFormat, "the stage's log is in a format that this build reads");
  return reader.in_format(format).format();
}

}  // namespace

// A damaged row has only its ID.
bool ShardBooks::spares(const FinalName& name) const {
  const auto other = retention.renumbered.find(name.battle);
  const uint64_t serial = other != retention.renumbered.end() ? other->second : name.serial;
  const auto among = [&](const auto& finals, auto id_of) {
    if (serial == 0) return std::ranges::count(std::views::values(finals), name.battle, id_of) > 0;
    const auto found = finals.find(serial);
    return found != finals.end() && std::invoke(id_of, found->second) == name.battle;
  };
  return among(unnotified, std::identity()) || among(retention.taken_late, &Retention::LateTake::battle);
}

// Applies the steps of one entry. A step that comes too late, or twice, does nothing.
class ShardState::Applier {
 public:
  Applier(ShardState& shard, Format format, WallMs wall_ms, Time proposed, Time now,
          std::span<Observer* const> observers)
      : shard_(shard),
        books_(shard.books_),
        rules_{format},
        wall_ms_(wall_ms),
        proposed_(proposed),
        now_(now),
        observers_(observers) {}

  void operator()(const Step& step) { std::visit(*this, step); }

  void operator()(const step::RunCommand& step) {
    Result<const Battle*> result;
    try {
      Staged* staged = look_up(shard_.by_id_, step.battle);
      if (staged != nullptr) {
        close_futile_lobby(*staged);
        check_heard(*staged, step.command);
        run_in_order(*staged, step);
        run_on_devices(*staged, step.command);
      }
      result = staged != nullptr ? &staged->battle : &create(step).battle;
      const std::optional<BattleId> next = next_named_by(step.command);
      if (rules_.reserves_next && next && !step.reserved) books_.unreserved.add(*next, wall_ms_);
    } catch (const Refusal& refusal) {
      result = refusal.error();
    }
    if (std::holds_alternative<command::TakeDown>(step.command)) tell(&Observer::on_take_down, step.battle);
    tell(&Observer::on_answer, step.request, result, next_number(books_.last_ticket));
  }

  void operator()(const step::Reserved& step) { books_.unreserved.ends_ms.erase(step.next); }

  void operator()(const step::OpenFeed& step) {
    if (open(step)) tell(&Observer::on_feed, step.feed, 0, Code::ok);
  }

  void operator()(const step::TakeChunk& step) {
    Staged* staged = open(step.source);
    if (staged == nullptr) return;
    const Host& host = staged->battle.hosts[step.source.host];
    const Seat seat = *host.seat;
    Timeline& timeline = staged->timeline;
    const Code verdict = timeline.add_chunk(host, staged->battle.spec.media, step.sequence, step.digest,
                                            step.link, step.after);
    if (const Digest* last = timeline.digest(timeline.last_chunk); last != nullptr && *last == step.digest) {
      staged->newest_chunks[seat] = step.digest;
      staged->newest_numbers[seat] = timeline.last_chunk;
    }
    staged->chunks_came[seat] = now_;
    if (rules_.knows_devices) Seating(*staged).note_chunk(step.source.host);
    tell(&Observer::on_chunk, *staged, seat);
    tell(&Observer::on_feed, step.source.feed, step.sequence, verdict);
  }

  void operator()(const step::AddChunk& step) {
    (*this)(step::TakeChunk{step.source, step.sequence, shard_.set_aside(step.chunk)});
  }

  void operator()(const step::LoseChunk& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr) return;
    rules_.goes_by_queues ? staged->timeline.lose({step.seat, step.chunk, step.sound})
                          : staged->timeline.lose_in_format11(step.chunk);
  }

  void operator()(const step::BenchSeat& step) {
    if (Staged* staged = find(step.serial)) staged->timeline.bench(staged->battle, step.seat, step.slow_at);
  }

  void operator()(const step::SetEfforts& step) {
    if (Staged* staged = find(step.serial)) staged->timeline.efforts = step.efforts;
  }

  void operator()(const step::MakeCut& step) { make_cut(step, wall_ms_); }

  void operator()(const step::MakeDatedCut& step) { make_cut(step.cut, step.cut_ms); }

  // In passes, so that the cache misses of thousands of battles overlap.
  void operator()(const step::Count& step) {
    // Thawing leaves them in today's format.
    const Format reports_format = rules_.format <= 4 ? kFormat : rules_.format;
    std::vector<Staged*> battles;
    for_each_report(
        step.reports, [&](const LaneReport& report) { battles.push_back(find(report.serial)); },
        reports_format);
    for (const Staged* staged : battles) {
      if (staged != nullptr) staged->prefetch_maxima();
    }
    std::vector<std::vector<Points>*> maxima;
    maxima.reserve(battles.size());
    for (Staged* staged : battles)
      maxima.push_back(staged != nullptr ? staged->open_maxima(step.lane) : nullptr);
    for (const std::vector<Points>* points : maxima) {
      if (points != nullptr) __builtin_prefetch(points->data(), 1);
    }
    LaneOrders orders;
    size_t next = 0;
    for_each_report(
        step.reports,
        [&](const LaneReport& report) {
          if (maxima[next] != nullptr) {
            take(*battles[next], step, *maxima[next], report, orders);
          } else if (report.state == LaneReport::State::open || report.state == LaneReport::State::full) {
            decline(battles[next], step.lane, report.serial, orders);
          }
          ++next;
        },
        reports_format);
    tell(&Observer::on_counted, orders);
  }

  void operator()(const step::SpillLanes& step) {
    Staged* staged = find(step.serial);
    if (staged != nullptr && staged->spill(step.outlets)) changed(*staged);
  }

  void operator()(const step::NoteVoters& /*step*/) {}
  void operator()(const step::NoteSocketVoters& /*step*/) {}

  void operator()(const step::NoteRoster& step) {
    const roster::Report& report = step.report;
    Staged* staged = look_up(shard_.by_id_, report.battle);
    const bool voting = staged != nullptr && staged->battle.phase == Phase::voting;
    const uint64_t taken = voting ? staged->roster.take(report, *step.now, step.late) : report.number;
    if (voting && rules_.notices_lost_voters) ++books_.roster_reports;
    const uint8_t halvings = staged != nullptr ? staged->roster.halvings : 0;
    tell(&Observer::on_reported, roster::Reported{report.battle, report.life, taken, halvings, report.way});
  }

  void operator()(const step::CloseVoting& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->battle.phase != Phase::voting) return;
    // The roster and the reason of that close are lost with it.
    if (step.recalled) return close(*staged, History::Kind::close_recovered);
    staged->roster.note_zero(roster::Stamp(step.zero_ms));
    const bool goes_on = step.may_go_on && staged->begin_overtime();
    // The missing votes might have broken the tie.
    staged->forced |= step.forced;
    if (goes_on) {
      note(*staged, History::Kind::overtime);
      return changed(*staged);
    }
    if (staged->roster.by_visits || !rules_.states_voters_only_by_visits)
      staged->battle.voter_count = staged->roster.count(roster::Stamp(step.zero_ms));
    staged->closed_by_clock = rules_.notices_lost_voters;
    close(*staged, History::Kind::timed_close);
  }

  void operator()(const step::RecallClose& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || !shard_.doubts(*staged)) return;
    (*this)(step::CloseVoting{.serial = step.serial, .recalled = rules_.recalls_closes});
    if (rules_.recalls_closes) staged->give_up_own_close();
    staged->recall(step);
    const std::optional<HostNumber>& forfeit = step.forfeit;
    if (forfeit && !staged->battle.forfeit && *forfeit < staged->battle.hosts.size()) {
      staged->battle.forfeit = forfeit;
      ++staged->battle.version;
      changed(*staged);
    }
  }

  void operator()(const step::RecallTime& step) {
    if (Staged* staged = find(step.serial))
      staged->recalled_ms = std::max(staged->recalled_ms, step.added_ms);
  }

  void operator()(const step::NoteUsage& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->sequence != 0) return;
    Usage& usage = staged->battle.usage;
    usage = {std::max(usage.peak_viewers, step.more.peak_viewers), usage.viewer_ms + step.more.viewer_ms,
             usage.bytes + step.more.bytes};
  }

  void operator()(const step::TakeUsage& step) {
    const Used& report = step.report;
    Staged* staged = look_up(shard_.by_id_, report.battle);
    if (staged != nullptr && staged->sequence == 0) staged->usage.take(report, staged->battle);
    tell(&Observer::on_usage_taken, UsageTaken{report.battle, report.life, report.number, report.way});
  }

  void operator()(const step::Finalize& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->battle.outcome != Outcome::pending) return;
    staged->finalize();
    staged->final_at = now_;
    if (step.notify) books_.unnotified.emplace(step.serial, staged->battle.id);
    limit_unnotified();
    changed(*staged);
  }

  void operator()(const step::FinalizeSealed& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->battle.outcome != Outcome::pending) return;
    staged->lost = step.lost;
    for (size_t lane = 0; lane < staged->maxima.size(); ++lane) {
      std::vector<Points> sealed = step.sealed[lane];
      staged->lost |= raise(sealed, staged->maxima[lane]);
      staged->maxima[lane] = sealed;
    }
    (*this)(step::Finalize{step.serial, step.notify});
  }

  void operator()(const step::Notified& step) {
    const auto taken = books_.unnotified.extract(step.serial);
    if (rules_.keeps_late_results && taken && find(step.serial) == nullptr)
      books_.retention.take_late(step.serial, {taken.mapped(), step.taken_ms});
  }

  void operator()(const step::DecideLedger& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr) return;
    const bool gone =
        rules_.awaits_ledgers && staged->battle.ledger == Ledger::stored && step.ledger == Ledger::missing;
    if (!gone && !awaits_ledger(staged->battle)) return;
    staged->battle.ledger = step.ledger;
    changed(*staged);
  }

  void operator()(const step::DropResults& step) { books_.dropped_before = step.before; }

  void operator()(const step::DropThrough& step) {
    books_.retention.drop(std::min(step.sequence, books_.retired), step.taken_before);
    if (books_.retention.inherited_ms == 0) books_.retention.inherited_ms = step.now_ms;
    absl::erase_if(books_.retention.renumbered, [this](const auto& other) {
      return !books_.spares({other.first, other.second});
    });
  }

  void operator()(const step::Settle& step) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->sequence != 0) return;
    staged->battle.banners.clear();
    staged->timeline = {};
    if (awaits_ledger(staged->battle)) {
      if (rules_.awaits_ledgers) return changed(*staged);
      staged->battle.ledger = Ledger::missing;
    }
    if (!staged->chronicle.empty()) staged->battle.history = staged->chronicle.history;
    staged->usage = {};
    staged->sequence = ++books_.settled;
    shard_.by_sequence_.emplace(staged->sequence, staged);
    changed(*staged);
  }

  void operator()(const step::Retire& step) {
    while (books_.retired < step.sequence) forget(*shard_.by_sequence_.extract(++books_.retired).mapped());
  }

  void operator()(const step::SkipResults& step) {
    if (step.sequence <= books_.settled) return;
    books_.settled = books_.retired = step.sequence;
    shard_.by_sequence_.clear();
    for (const Battle& result : step.stored) {
      Staged* staged = find(result.ballot.poll.serial);
      if (staged == nullptr) continue;
      // Nobody knows whether the platform has taken it.
      if (step.notify && staged->battle.outcome == Outcome::pending)
        books_.unnotified.emplace(staged->serial(), result.id);
      staged->battle = result;
      staged->timeline.cuts.clear();
      staged->sequence = step.sequence;
      changed(*staged);
      forget(*staged);
    }
    for (auto& [serial, staged] : shard_.battles_) {
      staged.lost |= shard_.counts_on(staged);
      if (std::exchange(staged.sequence, 0) != 0) changed(staged);
    }
  }

  // A final waits under its serial, or under a new one if that is unknown or another battle's by now.
  void operator()(const step::PostAgain& step) {
    for (const FinalName& name : step.finals) books_.last_serial = std::max(books_.last_serial, name.serial);
    for (auto [id, serial] : step.finals) {
      const Staged* staged = find(serial);
      if (staged != nullptr && staged->battle.id == id) continue;
      if (serial == 0 || staged != nullptr || books_.unnotified.contains(serial)) {
        serial = ++books_.last_serial;
        if (rules_.keeps_late_results) books_.retention.renumbered[id] = serial;
      }
      books_.unnotified.emplace(serial, id);
      tell(&Observer::on_unnotified, serial);
      limit_unnotified();
    }
  }

  void operator()(const step::BeginEra& step) { books_.eras.begin(step.era, books_.settled); }

  void operator()(const step::SkipSerials& step) {
    books_.last_serial = std::max(books_.last_serial + 1, step.next) - 1;
    for (auto& [serial, staged] : shard_.battles_)
      staged.lost |=
          serial < step.forgotten_below && staged.owns_serial_in(step.cell) && shard_.counts_on(staged);
  }

  void operator()(const step::DoubtCounts& step) {
    std::vector<uint64_t> doubted;
    for (auto& [serial, staged] : shard_.battles_) {
      if (rules_.keeps_removals && !shard_.doubts(staged))
        staged.removed_in_time = staged.battle.removed_hosts();
      if (!shard_.doubts(staged)) {
        staged.roster_reports_at_doubt = books_.roster_reports;
        staged.doubt_proposed = proposed_;
        staged.roster_reports_by_lane.clear();
      } else if (rules_.doubts_each_lane_apart) {
        for (const LogId& lane : staged.battle.ballot.lanes) {
          if (std::ranges::count(staged.unheard, lane) == 0)
            staged.roster_reports_by_lane[lane] = books_.roster_reports;
        }
      }
      if (step.from_backup) staged.roster.whole = false;
      if (rules_.notices_two_backups)
        staged.from_backup = step.from_backup || (staged.from_backup && shard_.doubts(staged));
      if (staged.battle.phase == Phase::voting) staged.unheard = staged.battle.ballot.lanes;
      if (shard_.counts_on(staged)) doubted.push_back(serial);
    }
    books_.doubted = std::move(doubted);
  }

  void operator()(const step::HearLane& step) {
    for (auto& [serial, staged] : shard_.battles_) {
      if (!shard_.doubts(staged)) continue;
      if (std::ranges::count(staged.unheard, step.lane) == 0) continue;
      const auto own = staged.roster_reports_by_lane.find(step.lane);
      const uint64_t had =
          own != staged.roster_reports_by_lane.end() ? own->second : staged.roster_reports_at_doubt;
      if (step.roster_reports > had && staged.give_up_voters()) changed(staged);
      // Nobody is left who would know of later votes or withdrawals, unless a seal shows that none came.
      const bool lane_went_back = step.from_backup || staged.battle.created_ms < step.restored_ms;
      staged.forced |= lane_went_back && staged.from_backup && !staged.recalled_winners;
      hear(staged, step.lane);
    }
  }

 private:
  void forget(const Staged& staged) {
    tell(&Observer::on_retire, staged);
    shard_.by_id_.erase(staged.battle.id);
    shard_.by_serial_.erase(staged.serial());
    shard_.battles_.erase(staged.serial());
  }

  void limit_unnotified() {
    if (rules_.keeps_every_post || books_.unnotified.size() <= kMaxUnnotified) return;
    tell(&Observer::on_given_up, books_.unnotified.extract(books_.unnotified.begin()).mapped());
    if (rules_.keeps_late_results) ++books_.retention.releases;
  }

  void tell(auto event, const auto&... arguments) {
    for (Observer* observer : observers_) (observer->*event)(arguments...);
  }

  Staged* find(uint64_t serial) { return look_up(shard_.by_serial_, serial); }

  // Lanes and feeds remember serials and tickets. They follow the clock, so that a log which has gone back,
  // by a restore or an accepted loss, gives none out twice.
  uint64_t next_number(uint64_t& last) const {
    return last = std::max(last + 1, rules_.numbers_follow_the_clock ? wall_ms_ : 0);
  }

  void make_cut(const step::MakeCut& step, WallMs cut_ms) {
    Staged* staged = find(step.serial);
    if (staged == nullptr || staged->battle.phase == Phase::ended) return;
    close_futile_lobby(*staged);
    for (Seat seat = 0; seat < kSeats; ++seat) {
      if ((step.skips >> seat & 1U) != 0) staged->timeline.skip(seat);
    }
    const uint64_t version = staged->battle.version;
    const Duration age = staged->age();
    const bool showed_time = staged->battle.on_air.countdown > 0;
    cut(*staged, step, cut_ms);
    // Right after a cut the fewest chunks are waiting.
    if (rules_.goes_by_queues && staged->battle.created_in == 11) staged->timeline.reunite();
    if (rules_.has_chronicle)
      staged->chronicle.note_cut(rules_.format, staged->battle, staged->timeline.cuts.rbegin()->second.header,
                                 staged->age() - age);
    const bool shows_zero = showed_time && staged->battle.on_air.countdown == 0;
    staged->note_cut(now_, shows_zero || staged->battle.newest == staged->clock_start.cut);
    staged->note_proposal(proposed_);
    staged->cut_latest_ms = step.latest_ms;
    tell(&Observer::on_cut, *staged);
    if (staged->battle.version != version) changed(*staged);
  }

  void cut(BattleState& state, const step::MakeCut& step, WallMs cut_ms) const {
    if (rules_.format == 1) {
      state.cut_in_format1(cut_ms, step.stale);
    } else {
      state.cut(cut_ms, rules_.format == 2 ? state.as_in_format2(step) : step, rules_);
    }
    if (!rules_.dates_cuts) state.timeline.cuts.rbegin()->second.date_back(state.battle.spec.media);
  }

  // A lane's counts only grow, so of two reports one has all that the other has, unless the lane has lost
  // votes.
  void take(Staged& staged, const step::Count& step, std::vector<Points>& maxima, const LaneReport& report,
            LaneOrders& orders) {
    const LogId& lane = step.lane;
    // A lane that format 1 left open may have taken votes since the close. Format 2 still counted those.
    if (rules_.declines_votes_after_the_close && !shard_.counts_on(staged) &&
        report.state == LaneReport::State::open) {
      decline(&staged, lane, report.serial, orders);
      return hear(staged, lane);
    }
    if (!report.reigns.empty()) staged.trace(lane, report);
    const bool rose = raise(maxima, report.points);
    if (!rules_.audits_lanes) return;
    const uint64_t position = position_of(maxima);
    const bool behind = position_of(report.points) < position;
    if (behind) orders.audit.push_back({staged.battle.ballot.poll, position});
    if ((rose && behind) || report.state == LaneReport::State::lost) staged.lost = true;
    const auto withdrawn = step.withdrawals.find(report.serial);
    if (!staged.take_withdrawals(
            lane, withdrawn != step.withdrawals.end() ? withdrawn->second : Withdrawals(), rose)) {
      // A refunded gift may be among its votes. No lane reaches that position, so it answers none as counted.
      staged.lost = true;
      orders.audit.push_back({staged.battle.ballot.poll, UINT64_MAX});
    }
    // The log has gone back, and forgotten that host.
    if (rules_.notices_forgotten_hosts && report.points.size() > staged.battle.hosts.size())
      staged.lost = true;
    staged.take_outcome(report.state);
    // Or it has forgotten the start.
    if (rose && !staged.battle.started()) {
      staged.battle.started_ms = wall_ms_;
      ++staged.battle.version;
      if (rules_.records_every_change) note(staged, History::Kind::started);
      changed(staged);
    }
    if (report.state == LaneReport::State::lost || !shard_.doubts(staged)) return hear(staged, lane);
    // Nobody knows when these votes were sent, and none in a final may be later than its close.
    if (!rose || staged.battle.phase == Phase::voting || wall_ms_ <= staged.battle.closed_ms) return;
    staged.battle.closed_ms = wall_ms_;
    if (!rules_.tells_later_closes) return;
    ++staged.battle.version;
    changed(staged);
  }

  void hear(Staged& staged, const LogId& lane) {
    if (std::erase(staged.unheard, lane) > 0 && staged.unheard.empty()) changed(staged);
  }

  // Format 1 kept no counts of a settled battle, but all its lanes were sealed.
  static void decline(const Staged* staged, const LogId& id, uint64_t serial, LaneOrders& orders) {
    const size_t lane = staged != nullptr ? staged->battle.ballot.position_of(id) : 0;
    if (staged != nullptr && lane < staged->maxima.size()) {
      orders.seal.push_back(staged->standing(lane));
    } else {
      orders.expire.push_back({{}, serial});
    }
  }

  Staged& create(const step::RunCommand& step) {
    // The battle may be among the results that the leader did not search.
    if (step.searched < books_.retired)
      throw Refusal(Code::unavailable, "the stage is still gathering its stored results");
    if (const auto* ban = std::get_if<command::Ban>(&step.command); ban != nullptr && ban->ahead)
      books_.early_bans.add(step.battle, ban->people, wall_ms_, rules_.format);
    if (std::holds_alternative<command::Reserve>(step.command))
      books_.reservations.add(step.battle, wall_ms_);
    const auto* command = std::get_if<command::Create>(&step.command);
    if (command == nullptr) throw Refusal(Code::unknown_battle, no_such_battle().message);
    require_passed(books_.early_bans.legacy_of(step.battle, step.command), step);
    BattleState state{new_battle(step.battle, command->spec, wall_ms_), {step.window}};
    state.battle.ballot = {{step.battle.shard, next_number(books_.last_serial)}, step.lanes, step.key};
    state.battle.ballot.kinds_apart = rules_.parts_gifts_from_votes;
    state.battle.created_in = std::max(rules_.format, kFirstSharedFormat);
    state.roster.whole = rules_.has_roster;
    state.roster.by_visits = rules_.counts_visits;
    state.roster.numbered = roster::is_numbered(rules_.format);
    state.rank = books_.created++;
    state.battle.request_hash = command->request_hash;
    state.battle.next = command->next;
    state.battle.banned = books_.early_bans.take(step.battle);
    books_.reservations.ends_ms.erase(step.battle);
    state.battle.keep_ids_ms = step.keep_ids_ms;
    state.told = step.told;
    state.maxima.resize(step.lanes.size());
    if (rules_.format == 1) state.unheard = step.lanes;
    cut(state, {.stopped = step.clock_stopped}, wall_ms_);
    Staged& staged = shard_.add(std::move(state), now_);
    staged.note_proposal(proposed_);
    changed(staged);
    tell(&Observer::on_cut, staged);
    return staged;
  }

  // A close must freeze the counts at once, and the lanes may have votes under a new host's number. A
  // take-down and a forced close cannot wait, so their finals do.
  void check_heard(const Staged& staged, const command::Command& command) const {
    const bool closes =
        staged.battle.phase == Phase::voting &&
        (std::holds_alternative<command::Close>(command) || std::holds_alternative<command::End>(command));
    const auto* seat = std::get_if<command::SeatHost>(&command);
    const bool enrols = seat != nullptr && staged.battle.phase != Phase::ended &&
                        find_host(staged.battle, seat->host.id) == nullptr;
    if ((closes || enrols) && shard_.doubts(staged))
      throw Refusal(Code::unavailable, "the stage has restarted, and has yet to hear the battle's tally");
  }

  static void require_passed(const std::optional<command::Legacy>& legacy, const step::RunCommand& step) {
    if (legacy && legacy != step.passed)
      throw Refusal(kLegacyFirst, "the next battle must have the bans first");
  }

  void run_in_order(Staged& staged, const step::RunCommand& step) {
    const auto run_it = [&] {
      // No ban can be lifted, so a command that is refused anyway must pass none on.
      const auto legacy = legacy_of(staged.battle, step.command);
      if (legacy && !wish_holds(staged.battle, step.command)) require_passed(legacy, step);
      const bool has_changed = run(staged, step.command);
      if (rules_.has_chronicle && has_changed)
        staged.chronicle.note_command(rules_.format, staged.battle, wall_ms_, step.command);
    };
    rules_.has_revisions ? staged.revisions.guard(staged.battle, step.command, step.seen, step.leader, run_it)
                         : run_it();
  }

  void run_on_devices(Staged& staged, const command::Command& command) {
    Seating seating(staged);
    if (const auto* offer = std::get_if<command::OfferEncoder>(&command))
      seating.run(*offer, books_.past_devices, next_number(books_.last_ticket), wall_ms_);
    if (const auto* pick = std::get_if<command::PickEncoder>(&command))
      end_feed(seating.run(*pick, next_number(books_.last_ticket)), Code::displaced);
    if (const auto* leave = std::get_if<command::LeaveSeat>(&command))
      end_feed(seating.run(*leave), Code::ended);
  }

  // Says whether the command has changed the battle, or brought its end forward.
  bool run(Staged& staged, const command::Command& command) {
    const bool settled = staged.sequence != 0;
    if (settled && std::holds_alternative<command::TakeDown>(command)) return false;
    if (rules_.keeps_removals) staged.note_contenders();
    const bool amended = amend(staged.battle, command, wall_ms_);
    if (amended && rules_.counts_liftings) staged.timeline.note_lifting(staged.battle, command);
    if (amended) changed(staged);
    if (rules_.keeps_removals) staged.note_contenders();
    const bool ends =
        std::holds_alternative<command::End>(command) && (!staged.battle.next || !rules_.end_waits_for_next);
    const bool hastens = ends && !staged.ending && staged.battle.phase != Phase::ended;
    staged.ending |= ends;
    if (rules_.late_next_keeps_the_result && amended && next_named_by(command)) staged.ending = false;
    return amended || (hastens && rules_.records_every_change);
  }

  void note(Staged& staged, History::Kind kind) const {
    if (rules_.has_chronicle) staged.chronicle.note(rules_.format, staged.battle, wall_ms_, kind);
  }

  // Every close that is not the platform's call.
  void close(Staged& staged, History::Kind reason) {
    note(staged, reason);
    run(staged, command::Close{});
  }

  // One that is lost could count no vote, so it must not start.
  void close_futile_lobby(Staged& staged) {
    if (rules_.closes_futile_lobbies && staged.battle.in_lobby() && (staged.lost || staged.lobby_expired()))
      close(staged, History::Kind::lobby_closed);
  }

  // Ends the feeds that the change has left without a seat.
  void changed(Staged& staged) {
    if (rules_.dates_changes) staged.battle.changed_ms = std::max(staged.battle.changed_ms, wall_ms_);
    const Battle& battle = staged.battle;
    std::array<bool, kSeats> fed{};
    for (const Host& host : battle.hosts) {
      if (host.seat) fed[*host.seat] = battle.phase != Phase::ended;
      // No stream goes on across a blanking, however short.
      if (host.seat && host.blanked) staged.timeline.seats[*host.seat].anchor = 0;
      if (!host.seat && rules_.keeps_removals)
        staged.timeline.ended_tickets[&host - battle.hosts.data()] = books_.last_ticket;
    }
    for (Seat seat = 0; seat < kSeats; ++seat) {
      if (fed[seat]) continue;
      end_feed(staged.timeline.seats[seat].feed,
               battle.phase == Phase::ended ? Code::ended : Code::forbidden);
      staged.timeline.vacate(seat);
      staged.newest_chunks[seat].reset();
    }
    // It may have been named before the upgrade was finalized.
    if (rules_.reserves_next && battle.created_in < 10 && battle.next)
      books_.unreserved.add(*battle.next, wall_ms_);
    if (battle.phase == Phase::ended) books_.past_devices.keep(staged, wall_ms_);
    if (battle.taken_down) staged.timeline = {};
    if (battle.phase != Phase::voting) staged.roster = {};
    tell(&Observer::on_change, staged);
  }

  // Makes the feed its host's current one, or ends it and gives null.
  Staged* open(const step::OpenFeed& step) {
    Staged* staged = look_up(shard_.by_id_, step.battle);
    if (staged == nullptr) return end_feed(step.feed, Code::ended);
    if (step.host >= staged->battle.hosts.size()) return end_feed(step.feed, Code::forbidden);
    Host& host = staged->battle.hosts[step.host];
    // Before `ended`, which would send it on to the next battle.
    if (step.feed.since < host.since) return end_feed(step.feed, Code::displaced);
    if (staged->battle.phase == Phase::ended) return end_feed(step.feed, Code::ended);
    const auto& ended = staged->timeline.ended_tickets;
    if (!host.seat || (ended.contains(step.host) && step.feed.ticket <= ended.at(step.host)))
      return end_feed(step.feed, Code::forbidden);
    if (rules_.orders_feeds_by_date) host.since = step.feed.since;
    SeatQueue& queue = staged->timeline.seats[*host.seat];
    if (step.feed.rank() < queue.feed.rank()) return end_feed(step.feed, Code::displaced);
    if (step.feed.rank() > queue.feed.rank()) {
      end_feed(std::exchange(queue.feed, step.feed), Code::displaced);
      queue.sequence = 0;
      queue.anchor = 0;
      if (rules_.knows_devices) Seating(*staged).note_feed(step.host, step.feed);
    }
    return staged;
  }

  Staged* end_feed(const Feed& feed, Code code) {
    if (feed.ticket != 0) tell(&Observer::on_feed, feed, 0, code);
    return nullptr;
  }

  ShardState& shard_;
  ShardBooks& books_;
  EntryRules rules_;
  WallMs wall_ms_;
  Time proposed_;
  Time now_;
  std::span<Observer* const> observers_;
};

void ShardState::apply(const Bytes& entry, Time now, std::span<Observer* const> observers, Time proposed) {
  wire::Reader reader(entry);
  const Format format = read_format(reader);
  Applier applier(*this, format, reader.get<WallMs>(), proposed, now, observers);
  while (!reader.rest().empty()) {
    if (format == 1) {
      std::visit(applier, frozen::thaw(reader.get<frozen::format1::Step>()));
    } else if (format == 2) {
      applier(frozen::thaw(reader.get<frozen::format2::Step>()));
    } else if (format == 3) {
      applier(frozen::thaw(reader.get<frozen::format3::Step>()));
    } else {
      applier(format == 4 ? frozen::thaw(reader.get<frozen::format4::Step>()) : reader.get<Step>());
    }
  }
  if (format < 9) books_.retention.inherited = books_.settled;
}

std::vector<Bytes> ShardState::snapshot(Format format) const {
  std::string piece = wire::encode_in(format, format, books_);
  for (const auto& [serial, staged] : battles_) write(piece, staged, format);
  return {Bytes(std::move(piece))};
}

Outline ShardState::outline(Format format) {
  struct LeftOut {
    uint64_t serial = 0;
    Index last_cut = 0;
    ChunkNumber last_chunk = 0;
  };
  std::vector<LeftOut> left_out;
  std::string head = wire::encode_in(format, format, books_);
  for (auto& [serial, staged] : battles_) {
    Timeline& timeline = staged.timeline;
    left_out.push_back({serial, staged.battle.newest.value_or(0), timeline.last_chunk});
    auto cuts = std::exchange(timeline.cuts, {});
    auto chunks = std::exchange(timeline.chunks, {});
    auto streamed = std::exchange(timeline.streamed, {});
    write(head, staged, format);
    timeline.cuts = std::move(cuts);
    timeline.chunks = std::move(chunks);
    timeline.streamed = std::move(streamed);
  }
  return {{Bytes(std::move(head))}, [this, left_out = std::move(left_out)]() mutable {
            for (; !left_out.empty(); left_out.pop_back()) {
              const auto [serial, last_cut, last_chunk] = left_out.back();
              const Staged* staged = find(serial);
              if (staged != nullptr && staged->timeline.keeps_any_up_to(last_cut, last_chunk)) return false;
            }
            return true;
          }};
}

void ShardState::restore(std::vector<Bytes> pieces, Time now) {
  *this = ShardState(found_);
  wire::Reader reader(pieces.at(0).view());
  const Format format = read_format(reader);
  books_ = format <= 3   ? frozen::thaw(reader.get<frozen::format1::ShardBooks>())
           : format == 4 ? frozen::thaw(reader.get<frozen::format4::ShardBooks>())
           : format == 5 ? frozen::thaw(reader.get<frozen::format5::ShardBooks>())
                         : reader.get<ShardBooks>();
  if (format < 9) books_.retention.inherited = books_.settled;
  size_t next = 1;
  const auto next_chunk = [&] {
    invariant(next < pieces.size(), "a snapshot of format 1 has a piece for each chunk");
    return set_aside(std::move(pieces[next++]));
  };
  while (!reader.rest().empty()) {
    if (format == 1) {
      add(frozen::thaw(reader.get<frozen::format1::BattleState>(), next_chunk), now);
    } else if (format == 2) {
      add(frozen::thaw(reader.get<frozen::format2::BattleState>()), now);
    } else if (format == 3) {
      add(frozen::thaw(reader.get<frozen::format3::BattleState>()), now);
    } else {
      add(format == 4 ? frozen::thaw(reader.get<frozen::format4::BattleState>()) : reader.get<BattleState>(),
          now);
      // These formats had estimates of the battle's voters here.
      if (format == 7 || format == 8) reader.get<uint32_t>();
      if (format == 8) reader.get<std::pair<uint32_t, uint64_t>>();
    }
  }
}

Digest ShardState::set_aside(Bytes chunk) const {
  const Digest digest = Digest::of(chunk, 0);
  found_(digest, std::move(chunk));
  return digest;
}

const Staged* ShardState::find(const BattleId& id) const { return look_up(by_id_, id); }

const Staged* ShardState::find(uint64_t serial) const { return look_up(by_serial_, serial); }

const Staged* ShardState::find_result(uint64_t sequence) const { return look_up(by_sequence_, sequence); }

// A follower dates a proposal late by the way that it took, and each hand-over would take that off the
// battle's age. So a member keeps its earliest reckoning, unless a clock that drifts has moved that further
// than such a way.
void Staged::note_proposal(Time proposed) {
  constexpr Duration kLongestWay = 100ms;
  cut_proposed = proposed;
  const Time reckoned = proposed - age();
  if (born > reckoned || born < reckoned - kLongestWay) born = reckoned;
}

// A slot stays empty only if the cut before has overrun it.
void Staged::note_cut(Time now, bool anew) {
  const Time reached = std::min(now, std::exchange(cut_at, now) + period());
  slot = anew ? now : std::min(now, slot + std::max<int64_t>(1, (reached - slot) / period()) * period());
}

Staged& ShardState::add(BattleState state, Time now) {
  if (state.battle.window_ms == 0) state.battle.window_ms = state.timeline.window_ms(state.battle.spec.media);
  Staged& staged = battles_[state.serial()];
  staged = {std::move(state), now, now};
  staged.slot = now - (staged.battle.newest == 0 ? staged.head_start() : 0s);
  by_serial_.emplace(staged.serial(), &staged);
  by_id_.emplace(staged.battle.id, &staged);
  if (staged.sequence != 0) by_sequence_.emplace(staged.sequence, &staged);
  return staged;
}

}  // namespace duelcast::stage
