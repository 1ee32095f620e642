#include "edge/sending/outlet.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr size_t kMaxMessageBytes = 512;
constexpr size_t kMaxAnswers = 512;
// TCP resends a lost packet after one round trip if three more have followed it, and otherwise after two or
// more. So on a lossy path, the terms are repeated behind each segment in packets of their own.
constexpr int kTrailers = 3;
// TCP finds a resend lost only once a later packet has arrived, or else after a timeout that stalls the
// player. So a few more follow a picture, half a round trip apart, until its report has come. They also help
// a proxy's TCP, which merges the trailers. The first of them go before the report is due.
constexpr int kChasers = 6;
constexpr int kEarlyChasers = 2;
constexpr Duration kMostOwed = 5s;
constexpr size_t kMergeFrom = 4;
constexpr size_t kAnswersFrameBytes = 4;
constexpr size_t kAnswerBytes = 4;
// Keeps the frame's header at two bytes.
constexpr size_t kAnswersInFrame = 30;
// With two edges named.
constexpr size_t kGoodbyeBytes = 128;
// A ping carries its time in these units, modulo 65536.
constexpr Duration kPingUnit = 10ms;

// Of the one outlet that is gathering. A buffer for each would cost an allocation for every write.
std::string& gathered() {
  thread_local std::string bytes;
  return bytes;
}

int64_t ping_units(Time time) { return (time - kLongAgo) / kPingUnit; }

std::string ping_at(Time time) { return protocol::ping_frame(static_cast<uint16_t>(ping_units(time))); }

}  // namespace

// A viewer resends the votes whose answers wait here. Queueing those answers too would make it wait longer
// still, and resend more.
void Outlet::queue_answer(uint16_t tag, VoteAnswer answer) {
  // A new connection gets all of a viewer's open votes at once. Closing it for that would only repeat them.
  if (!pacer_.started() && !is_lasting(answer) && answers_.size() >= kMaxAnswers / 2) return;
  const auto waiting = std::ranges::find(answers_, tag, &protocol::VoteAnswers::Item::tag);
  if (waiting == answers_.end() || !backed_up()) {
    // Only a viewer who is over its rate is closed for having too many. Others send the vote again.
    if (answers_.size() >= kMaxAnswers && answer.verdict != Verdict::rate_limited) return;
    answers_.push_back({tag, answer});
  } else if (!is_lasting(waiting->answer) && is_lasting(answer)) {
    waiting->answer = answer;
  }
}

// Of a viewer's two connections, the one with the picture pays for both. The other merges its answers to a
// backlog that is sent each second, so paying for every sending would hold this one's back for minutes.
void Outlet::expect_answers_elsewhere(Time now, size_t votes) {
  if (!pacer_.started()) return;
  const size_t bytes = kAnswersFrameBytes + votes * kAnswerBytes;
  // The other may answer nothing, so it must not keep this one from answering.
  if (!answers_.empty()) return pacer_.sent_beside(now, bytes);
  if (pacer_.message_time(0) < now + kMostOwed) pacer_.sent_message(now, bytes);
}

Time Outlet::queue_ping(Time now, bool as_probe, bool last) {
  messages_ += as_probe ? protocol::framed(protocol::Probe{static_cast<uint16_t>(ping_units(now)), last})
                        : ping_at(now);
  return kLongAgo + ping_units(now) * kPingUnit;
}

Time Outlet::take_pong(Time now, uint16_t payload) {
  const int64_t units = ping_units(now) - static_cast<uint16_t>(ping_units(now) - payload);
  if (units == ping_units(transit_.pinged())) {
    look(now);
    transit_.take_pong(now);
  }
  return kLongAgo + units * kPingUnit;
}

bool Outlet::backed_up() const { return answers_.size() >= kMergeFrom; }

size_t Outlet::queued_bytes() const {
  return messages_.size() + (answers_.empty() ? 0 : kAnswersFrameBytes + answers_.size() * kAnswerBytes);
}

bool Outlet::flooded() const { return messages_.size() > kMaxMessageBytes || answers_.size() > kMaxAnswers; }

std::string Outlet::restate(const protocol::Terms& terms) const {
  return differs(terms, terms_) ? protocol::framed(terms) : "";
}

Time Outlet::take(Time now, std::string& out) {
  while (!messages_.empty()) {
    const size_t size = 2 + static_cast<uint8_t>(messages_[1]);
    if (const Time when = pacer_.urgent_time(size); when > now) return when;
    pacer_.sent_message(now, size);
    out.append(messages_, 0, size);
    messages_.erase(0, size);
  }
  pressing_ = false;
  // Answers wait until all of them may go, so a viewer that is short of bytes gets them merged.
  while (!answers_.empty()) {
    const size_t fitting = std::clamp<size_t>(pacer_.message_burst() / 2 / kAnswerBytes, 1, kAnswersInFrame);
    const auto count = static_cast<uint8_t>(std::min(answers_.size(), fitting));
    const size_t size = kAnswersFrameBytes + count * kAnswerBytes;
    if (const Time when = pacer_.message_time(size); when > now) return when;
    pacer_.sent_message(now, size);
    // Scarce bytes go first to the answers that settle a vote. The others are often overtaken meanwhile.
    if (count < answers_.size())
      std::ranges::stable_partition(answers_, is_lasting, &protocol::VoteAnswers::Item::answer);
    const auto end = answers_.begin() + count;
    // Answers that settle nothing go on for as long as an outage, and must not keep the viewer behind.
    if (pacer_.started() &&
        std::ranges::none_of(answers_.begin(), end, is_lasting, &protocol::VoteAnswers::Item::answer))
      pacer_.forgo_messages(now, size);
    protocol::append_frame(out, protocol::encode(protocol::VoteAnswers{{answers_.begin(), end}}));
    answers_.erase(answers_.begin(), end);
  }
  return kNever;
}

void Outlet::send_segment(Time now, std::string_view prefix, const SharedFrame& segment, bool picture,
                          absl::FunctionRef<Time()> clock) {
  const size_t size = segment.bytes.size();
  const Duration usual = pacer_.rising() ? transit_.usual() : transit_.pace().usual(size);
  const Steering::Picture shape{size,
                                pacer_.period(),
                                usual,
                                pacer_.rising(),
                                transit_.unacknowledged(),
                                picture ? pacer_.plain_bytes() : size};
  const bool rich = shape.rich();
  const Duration paced = picture ? steering_.prepare(socket_, shape) : 0us;
  const bool may_keep_end = picture && terms_.report_every <= 1 && !gathering();
  const Duration guard = may_keep_end && rich ? transit_.guard_of(now, size) : 0us;
  const Duration unfinished = may_keep_end ? std::max(guard, transit_.least_way(size)) : 0us;
  const bool gathers =
      gathering() || (!picture && gathers_bridges_) || (pacer_.deep() && !rich && unfinished == 0us);
  const std::string trailer = rich && !gathers && steering_.has_lost() ? protocol::framed(terms_) : "";
  const std::string ping = picture && terms_.vote_gap_ms == 0 && transit_.wants_ping(now) ? ping_at(now) : "";
  if (!ping.empty()) transit_.pinged(now);
  const size_t bytes = ping.size() + prefix.size() + size + (1 + kTrailers) * trailer.size();
  pacer_.sent_segment(now, bytes, picture, transit_.longer_way(size, pacer_));
  finish_segment();
  std::string frames;
  take(now, frames);
  transit_.sent_messages(frames.size());
  frames += ping;
  frames += prefix;
  // Leading bytes keep the socket from sending a file, which would share its last packet with the trailers.
  frames.insert(0, trailer);
  if (gathers) {
    gathered().append(frames).append(segment.bytes.view());
    gathering_ = true;
  } else {
    unfinished > 0us ? socket_.send_unfinished(frames, segment) : socket_.send(frames, &segment);
  }
  trailed_ = !trailer.empty();
  guarded_ = guard > 0us;
  if (unfinished == 0us) send_trailers();
  last_beat_ = now;
  const Time written = gathers ? now : clock();
  pacer_.postpone(written - now);
  steering_.sent_segment(written, shape.follows);
  transit_.sent_segment(written, bytes, picture, std::max(paced, unfinished), terms_.report_every, shape,
                        guarded_);
  if (unfinished > 0us) finish_at_ = written + unfinished;
  chasers_ = rich ? 0 : kChasers;
}

bool Outlet::write_gathered(Time now, absl::FunctionRef<Time()> clock) {
  if (!std::exchange(gathering_, false)) return false;
  socket_.send(gathered());
  gathered().clear();
  pacer_.postpone(clock() - now);
  return true;
}

bool Outlet::can_gather() const { return !Steering::Picture{pacer_.plain_bytes(), pacer_.period()}.rich(); }

void Outlet::finish_segment() {
  if (std::exchange(finish_at_, {}) == Time()) return;
  socket_.send({});
  send_trailers();
}

void Outlet::send_trailers() {
  for (int i = 0; trailed_ && i < kTrailers; ++i) socket_.send(protocol::framed(terms_));
}

void Outlet::look(Time now) {
  // The socket has yet to get what Transit has counted.
  if (gathering()) return;
  const Flight flight = socket_.flight();
  steering_.look(now, flight);
  transit_.look(now, flight, steering_, pacer_);
}

void Outlet::take(Time now, const protocol::Report& report, absl::FunctionRef<bool()> may_probe) {
  if (transit_.unacknowledged()) look(now);
  if (transit_.take(now, report, pacer_, may_probe)) hold(now);
}

Time Outlet::follow_up(Time now) {
  if (now < finish_at_) return finish_at_;
  finish_segment();
  if (chasers_ == kChasers || transit_.report_due() == kNever) return kNever;
  const Duration gap = std::max<Duration>(transit_.round_trip() / 2, Beat::kMoment);
  if (const Time due = transit_.report_due() + gap / 2 + gap * (chasers_ - kEarlyChasers); now < due)
    return due;
  // A viewer answers Hold with another report, which does the same for one that was lost.
  const std::string chaser =
      chasers_++ == kEarlyChasers ? protocol::framed(protocol::Hold{}) : protocol::framed(terms_);
  pacer_.sent_message(now, chaser.size());
  socket_.send(chaser);
  transit_.sent_messages(chaser.size());
  return now + gap;
}

bool Outlet::may_hold(Time now) const {
  if (pacer_.started()) return true;
  const size_t bytes = receipts_.frame().size() + protocol::framed(protocol::Hold{}).size();
  return messages_.empty() && pacer_.urgent_time(bytes) <= now;
}

void Outlet::hold(Time now) {
  // Under these terms a viewer answers Hold with a report, so neither end can wait for the other.
  if (transit_.awaits_report() && terms_.report_every != 1) {
    terms_.report_every = 1;
    terms_.report_waits = false;
    queue(terms_);
  }
  queue_receipt();
  queue(protocol::Hold{});
  last_beat_ = now;
}

Time Outlet::flush(Time now) {
  if (gathering()) return now;
  // A margin gives way to a message that has a deadline.
  if (now < finish_at_ && !(guarded_ && pressing_)) return finish_at_;
  finish_segment();
  // What has been held up must be charged before more is let go.
  if (transit_.unacknowledged()) look(now);
  std::string frames;
  const Time more = take(now, frames);
  if (!frames.empty()) {
    socket_.send(frames);
    transit_.sent_messages(frames.size());
  }
  return more;
}

// A deep pacer has no room left for such a stop.
Time Outlet::flush(Time now, absl::FunctionRef<Time()> clock) {
  const Time more = flush(now);
  if (pacer_.deep()) pacer_.charge_time(clock() - now);
  return more;
}

void Outlet::say_ready(Time now) {
  ready_at_ = now;
  said_ready_ = true;
  socket_.send(protocol::framed(protocol::Ready{}));
}

bool Outlet::has_room_to_part(Time now) const { return pacer_.unpaced_time(kGoodbyeBytes) <= now; }

void Outlet::say_goodbye(const protocol::Goodbye& goodbye) {
  socket_.send(protocol::framed(goodbye));
  socket_.close();
}

}  // namespace duelcast
