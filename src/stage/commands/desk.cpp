#include "stage/commands/desk.h"

#include "common/battles/rules.h"

namespace duelcast::stage {
namespace {

// Overload refuses new battles first, then chunks and other commands, and never cuts. Edges are asked to
// mint elsewhere at three quarters of the limits for new battles.
constexpr size_t kMaxBattles = 4096;
constexpr size_t kCreateBacklog = 8 << 20;
constexpr size_t kChunkBacklog = 32 << 20;
constexpr size_t kMaxWaiting = 16'384;
constexpr Duration kTellEvery = 200ms;
// An election or a hiccup must send no battle abroad.
constexpr Duration kTallyPatience = 2s;
// In this time, other shards reserve what they named while this one had no leader. See Reserver.
constexpr Duration kNamersPatience = 2s;
// By then the leases of the shard's earlier leaders are over, even by a lane's clock that runs 5% slow.
constexpr Duration kLeasesOver = tally::AskLease::kLength + 50ms;

// Throws Refusal for a command that would change a stored battle.
void check_on_stored(Battle battle, const command::Command& command) { amend(battle, command, 0); }

// See Answer.
uint8_t sending_unseen(const Staged& staged, Time now) {
  // As long as a tile holds a silent host's last frame.
  constexpr Duration kLately = 2s;
  uint8_t seats = 0;
  for (const Host& host : staged.battle.hosts) {
    if (!host.blanked || !host.seat || !staged.newest_chunks[*host.seat]) continue;
    if (staged.chunks_came[*host.seat] > now - kLately) seats |= 1U << *host.seat;
  }
  return seats;
}

// See Answer.
SeatDevices devices_asked_for(const Staged& staged, const command::Command& command) {
  const Host* host = nullptr;
  if (const auto* read = std::get_if<command::Read>(&command))
    host = find_host(staged.battle, read->devices_of);
  if (const auto* offer = std::get_if<command::OfferEncoder>(&command))
    host = find_host(staged.battle, offer->host);
  if (const auto* pick = std::get_if<command::PickEncoder>(&command))
    host = find_host(staged.battle, pick->host);
  const size_t number = host != nullptr ? host - staged.battle.hosts.data() : SIZE_MAX;
  return number < staged.devices.size() ? staged.devices[number] : SeatDevices();
}

}  // namespace

Desk::Desk(Term& term, const Uses& uses, Bars& bars)
    : term_(term),
      uses_(uses),
      bars_(bars),
      refused_(
          term.node.metrics().counter("stage_overloaded_total", "Commands and chunks refused as overload")),
      timer_(term.node, [this] { tell_room(); }) {
  timer_.set_soon();
}

void Desk::ask(Ask request, std::function<void(Answer)> send) {
  const auto answer = [this, id = request.battle, number = request.request, command = request.command,
                       send = std::move(send)](const Result<const Battle*>& result, uint64_t ticket) {
    const Staged* staged = term_.state.find(id);
    // A stored result never changes, so any tag will do.
    const command::Tag tag = staged != nullptr ? staged->revisions.tag(id) : Revisions().tag(id);
    if (result) {
      Answer served{number, {}, **result, ticket, tag};
      if (const auto* read = std::get_if<command::Read>(&command); read != nullptr && staged != nullptr)
        add_extras(*staged, *read, served);
      if (staged != nullptr) served.devices = devices_asked_for(*staged, command);
      return send(std::move(served));
    }
    if (result.error().code == kLegacyFirst) {
      return send({.request = number,
                   .error = result.error(),
                   .owed = staged != nullptr ? legacy_of(staged->battle, command)
                                             : term_.state.books().early_bans.legacy_of(id, command)});
    }
    if (staged == nullptr || !thing_of(command) || is_transient(result.error().code))
      return send({number, result.error()});
    send({number, result.error(), staged->battle, 0, tag});
  };
  run(request.battle, std::move(request.command), answer, request.seen, std::move(request.passed),
      request.reserved);
}

void Desk::add_extras(const Staged& staged, const command::Read& read, Answer& answer) const {
  // A battle that ended before format 9 has no history.
  if (read.with_history && (staged.battle.phase != Phase::ended || !staged.chronicle.empty()))
    answer.battle->history = staged.chronicle.history;
  answer.sending_unseen = sending_unseen(staged, term_.node.now());
  const Host* host = find_host(staged.battle, read.chunk_of);
  if (host == nullptr || !host->seat || staged.battle.phase == Phase::ended) return;
  const auto& digest = staged.newest_chunks[*host->seat];
  const Bytes* newest = digest ? uses_.chunks.find(*digest) : nullptr;
  if (newest == nullptr) return;
  std::vector<Bytes> earlier;
  for (const ChunkNumber number : staged.timeline.earlier(staged.newest_numbers[*host->seat])) {
    const Bytes* chunk = uses_.chunks.find(*staged.timeline.digest(number));
    if (chunk == nullptr) return;
    earlier.push_back(*chunk);
  }
  answer.chunk = *newest;
  answer.earlier = std::move(earlier);
}

void Desk::run(const BattleId& id, command::Command command, Answered answered,
               const std::optional<command::Tag>& seen, std::optional<command::Legacy> passed,
               bool reserved) {
  try {
    check_command(command);
  } catch (const Refusal& refusal) {
    return answered(refusal.error(), 0);
  }
  // Members of the earlier release would apply it otherwise, and its mixers could not mix it.
  if (const auto* create = std::get_if<command::Create>(&command);
      create != nullptr && create->spec.media.codec_version > newest_codec_version(term_.node.format()))
    return answered(Error{Code::unsupported, "that codec_version needs the upgrade to be finalized"}, 0);
  if (id.shard != term_.shard) return answered(no_such_battle(), 0);
  if (term_.went_back())
    return answered(Error{Code::unavailable, "the shard's log is behind its stored results"}, 0);
  if (waiting_.size() >= kMaxWaiting) {
    ++refused_;
    return answered(Error{Code::overloaded, "too many commands wait for the battle's shard"}, 0);
  }
  if (const auto* unseat = std::get_if<command::UnseatHost>(&command); unseat != nullptr && unseat->remove) {
    // So that no gift which is first sent after this answer counts for her.
    answered = [this, answered = std::move(answered)](const Result<const Battle*>& result, uint64_t ticket) {
      if (!result || bars_.insist(**result)) return answered(result, ticket);
      answered(
          Error{Code::unavailable, "the host is out of the picture, but the tally may still take her votes"},
          0);
    };
  }
  if (const auto* ban = std::get_if<command::Ban>(&command);
      ban != nullptr && !ban->here_only && namings_.hold_bans_of(id, term_.node.now()))
    return answered(Error{Code::unavailable, "the battle's bans are on their way to a new next battle"}, 0);
  if (passed && next_named_by(command)) {
    answered = [this, id, answered = std::move(answered)](const Result<const Battle*>& result,
                                                          uint64_t ticket) {
      !result&& result.error().code == kLegacyFirst ? namings_.note_in_vain(id, term_.node.now())
                                                    : namings_.note_end(id);
      answered(result, ticket);
    };
  }
  if (std::holds_alternative<command::TakeDown>(command)) {
    answered = [this, answered = std::move(answered)](const Result<const Battle*>& result, uint64_t ticket) {
      answered(result ? confirm_take_down(**result) : result, ticket);
    };
  }
  step::RunCommand step{.battle = id,
                        .command = std::move(command),
                        .seen = seen,
                        .leader = term_.caller,
                        .passed = std::move(passed),
                        .reserved = reserved};
  if (term_.state.find(id) == nullptr) return search(std::move(step), std::move(answered));
  // If the battle is retired before this step applies, the step is refused and so starts nothing.
  step.searched = term_.state.books().retired;
  propose(std::move(step), std::move(answered));
}

// No vote that is first sent after this answer may count, though unheard lanes count on. See Leases.
Result<const Battle*> Desk::confirm_take_down(const Battle& battle) const {
  if (!battle.taken_down)
    return Error{Code::ended, "no more of the battle is served, but its stored result cannot say so"};
  const Staged* staged = term_.state.find(battle.id);
  if (staged != nullptr && term_.state.doubts(*staged) && term_.node.now() < term_.began + kLeasesOver)
    return Error{Code::unavailable, "the picture has stopped, but the tally may still take votes"};
  return &battle;
}

void Desk::list(NodeId from, const List& list) {
  const BattleId first{term_.shard, list.battle.nonce};
  propose({.battle = first, .command = command::Read{}},
          [=, this](const auto& /*result*/, uint64_t /*ticket*/) {
            Listed listed{list.request};
            for (const auto& [number, cell] : term_.node.fleet().cells()) {
              if (number == term_.shard.cell)
                listed.shards.push_back({0, number, static_cast<LogNumber>(cell.logs - 1)});
              if (cell.role == Role::stage && !cell.draining) listed.shards.push_back({0, number, 0});
            }
            const auto& battles = term_.state.by_id();
            size_t bytes = 0;
            for (auto it = battles.lower_bound(first); it != battles.end() && !listed.next; ++it) {
              const Battle& battle = it->second->battle;
              if (battle.phase == Phase::ended) continue;
              if (listed.battles.size() >= list.limit || bytes >= list.bytes) {
                listed.next = battle.id;
              } else {
                listed.battles.push_back(battle);
                bytes += wire::encode(battle).size();
              }
            }
            uses_.clients.send(from, std::move(listed));
          });
}

void Desk::read_gifts(NodeId from, ReadGifts request) {
  const auto refuse = [this, from, number = request.request](const Error& error) {
    uses_.clients.send(from, Answer{number, error});
  };
  const auto read = [=, this](const Result<const Battle*>& found, uint64_t /*ticket*/) {
    if (!found) return refuse(found.error());
    const Battle& battle = **found;
    if (battle.phase == Phase::voting)
      return refuse({Code::conflict, "voting is still open: send the gift again for its verdict"});
    if (battle.outcome == Outcome::pending) return refuse({Code::unavailable, "the battle has no final yet"});
    uses_.archive.read_gifts(battle, request.query, term_.guard([=, this](const Result<GiftPage>& page) {
      if (!page) return refuse(page.error());
      uses_.clients.send(from, GiftsRead{request.request, battle, *page});
    }));
  };
  // A final never changes, so it needs no entry.
  const Staged* staged = term_.state.find(request.battle);
  if (staged != nullptr && staged->battle.outcome != Outcome::pending) return read(&staged->battle, 0);
  run(request.battle, command::Read{}, read);
}

void Desk::add_chunk(const step::AddChunk& chunk) {
  if (term_.backlog() < kChunkBacklog) return term_.propose_later(chunk);
  ++refused_;
  on_feed(chunk.source.feed, chunk.sequence, Code::overloaded);
}

void Desk::on_answer(uint64_t request, const Result<const Battle*>& result, uint64_t ticket) {
  if (auto waiting = waiting_.extract(request)) waiting.mapped()(result, ticket);
}

void Desk::on_feed(const Feed& feed, uint64_t sequence, Code code) {
  uses_.feeds.send(feed.edge, FeedNews{feed.id, sequence, code});
}

void Desk::search(step::RunCommand step, Answered answered) {
  Archive& archive = uses_.archive;
  step.searched = archive.stored(term_.shard);
  archive.find(step.battle, term_.guard([=, this](const Result<BattlePtr>& found) {
    if (!found) return answered(found.error(), 0);
    step::RunCommand admitted = step;
    try {
      if (*found) {
        check_on_stored(**found, step.command);
      } else if (drain_forbids(step)) {
        return turn_away(step, answered);
      } else if (const auto* create = std::get_if<command::Create>(&step.command)) {
        admit(admitted, create->spec);
      } else if (const auto* ban = std::get_if<command::Ban>(&step.command); ban != nullptr && ban->ahead) {
        // The entry has only this member's clock, which may be fast.
        term_.state.books().early_bans.require_room(step.battle, uses_.archive.reached_time());
      }
    } catch (const Refusal& refusal) {
      return answered(refusal.error(), 0);
    }
    if (!*found) return propose(std::move(admitted), answered);
    if (!std::holds_alternative<command::TakeDown>(step.command)) return answered(found->get(), 0);
    // The members may still have its reel.
    propose(step, [=](const auto& /*result*/, uint64_t /*ticket*/) { answered(found->get(), 0); });
  }));
}

// An ended battle's audience and bans can follow only the ID that it has named.
bool Desk::drain_forbids(const step::RunCommand& step) const {
  const auto* reserve = std::get_if<command::Reserve>(&step.command);
  const bool adds =
      std::holds_alternative<command::Create>(step.command) || (reserve != nullptr && !reserve->named);
  return adds && draining() &&
         !term_.state.books().reservations.holds(step.battle, term_.node.world().wall_ms());
}

// The refusal lasts, so the log must confirm that no other leader has created the battle.
void Desk::turn_away(step::RunCommand create, Answered answered) {
  if (std::holds_alternative<command::Create>(create.command) &&
      term_.node.now() < term_.began + kNamersPatience)
    return answered(Error{Code::unavailable, "the draining cell has yet to hear who has named this ID"}, 0);
  create.command = command::Read{};
  propose(std::move(create), [answered = std::move(answered)](const Result<const Battle*>& found,
                                                              uint64_t /*ticket*/) {
    if (found) return answered(Error{Code::unavailable, "the battle has only just been created"}, 0);
    if (found.error().code != Code::unknown_battle) return answered(found, 0);
    answered(Error{Code::conflict, "the cell of this ID is draining: create the battle under a new ID"}, 0);
  });
}

void Desk::admit(step::RunCommand& step, const BattleSpec& spec) {
  // Earlier releases took less, and a repeat of their battles' creation must not be refused.
  if (spec.media.rung_bits_per_s[0] < Media::kLowestBitsPerS)
    throw Refusal(Code::malformed,
                  "rungs_kbit must be at least 10, or answers to votes have no room under the bitrate cap");
  if (term_.state.books().unnotified.size() >= ShardState::kMaxUnnotified) {
    ++refused_;
    throw Refusal(Code::overloaded,
                  "the shard of this ID has too many results that the webhook has not taken");
  }
  if (term_.state.battles().size() + waiting_.size() >= kMaxBattles || term_.backlog() >= kCreateBacklog) {
    ++refused_;
    throw Refusal(Code::overloaded, "the shard of this ID is full: create the battle under a new ID");
  }
  step.lanes = uses_.choice.pick(term_.shard.log, turn_++);
  if (step.lanes.empty()) throw Refusal(Code::unavailable, "no tally cell is known to work");
  step.clock_stopped = !uses_.choice.is_led(*term_.node.fleet().find_cell(step.lanes.front().cell));
  const auto limits = uses_.settings.agreed();
  if (!limits) throw Refusal(Code::unavailable, "the stage has not heard its members' settings");
  const std::optional<uint64_t> unused = uses_.serials.first_unused(step.lanes);
  if (!unused) throw Refusal(Code::unavailable, "the stage has restarted, and has yet to hear the tally");
  if (*unused > term_.state.books().last_serial + 1) term_.propose(step::SkipSerials{*unused});
  step.told = uses_.serials.cells_that_told(term_.state.books().eras.reopened());
  step.keep_ids_ms = limits->keep_vote_ids_ms;
  step.key = term_.node.world().random();
  step.window = term_.node.settings().cut_window / spec.media.segment() + 1;
}

void Desk::propose(step::RunCommand step, Answered answered) {
  step.request = ++last_request_;
  waiting_.emplace(step.request, std::move(answered));
  term_.propose(std::move(step));
}

bool Desk::full(const ShardState& state) { return state.battles().size() >= kMaxBattles * 3 / 4; }

bool Desk::clogged(const ShardState& state) {
  return state.books().unnotified.size() >= ShardState::kMaxUnnotified * 3 / 4;
}

bool Desk::draining() const { return term_.node.fleet().find_cell(term_.shard.cell)->draining; }

// An edge's fleet file may not say that this cell is draining.
LogRoom Desk::room() const {
  if (draining() || full(term_.state) || clogged(term_.state) || !uses_.archive.complete(term_.shard.log) ||
      term_.backlog() >= kCreateBacklog * 3 / 4)
    return LogRoom::none;
  const bool lacks_tally = term_.node.now() > had_tally_ + kTallyPatience;
  return lacks_tally ? LogRoom::last_resort : LogRoom::plenty;
}

void Desk::tell_room() {
  timer_.set_in(kTellEvery);
  if (uses_.choice.any_has_room()) had_tally_ = term_.node.now();
  uses_.replica.set_room(term_.shard.log, room());
}

}  // namespace duelcast::stage
