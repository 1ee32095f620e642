#include "runtime/http/connection.h"

namespace duelcast::http {
namespace {

constexpr Duration kFlushTime = 10s;
constexpr Duration kLingerTime = 2s;

}  // namespace

Connection::Connection(Poller& poller, Channel channel) : poller_(poller), channel_(std::move(channel)) {
  ++poller_.traffic().connections;
  update_watch();
}

Flight Connection::flight() const {
  Flight flight = channel_.flight();
  if (backlog_) flight.unsent += backlog_->bytes;
  return flight;
}

Connection::~Connection() {
  --poller_.traffic().connections;
  if (backlog_) poller_.traffic().backlog_bytes -= backlog_->bytes;
}

void Connection::write(std::string_view head, const Bytes& body) {
  if (open()) queue_rest(backlog_ ? 0 : channel_.write(head, body.view()), head, body);
}

void Connection::write_file(int file, const Bytes& body) {
  if (open()) queue_rest(channel_.write_file(file, body.size()), {}, body);
}

void Connection::pause_reading(bool paused) {
  paused_ = paused;
  update_watch();
}

void Connection::finish() {
  if (!open()) return;
  state_ = State::flushing;
  paused_ = false;
  poller_.set_deadline(*this, kFlushTime);
  poller_.revisit(*this);
  if (!backlog_) linger();
  update_watch();
}

void Connection::write_and_finish(std::string_view head, const Bytes& body) {
  channel_.cork();
  write(head, body);
  finish();
}

void Connection::drop() {
  if (state_ == State::gone) return;
  if (state_ == State::lingering) --poller_.traffic().lingering;
  state_ = State::gone;
  poller_.watch(*this, channel_.descriptor(), 0);
  poller_.revisit(*this);
}

Channel Connection::release() {
  drop();
  return std::move(channel_);
}

void Connection::on_ready(uint32_t events) {
  if ((events & (EPOLLERR | EPOLLHUP)) != 0 && !reading()) return drop();
  const bool flushes = backlog_ && (events & EPOLLOUT) != 0;
  if (flushes) flush();
  if (reading() && (!flushes || events != EPOLLOUT)) on_readable();
  update_watch();
}

bool Connection::on_revisit() {
  on_progress();
  return state_ != State::gone;
}

bool Connection::reading() const {
  if (state_ == State::lingering) return true;
  return open() && !paused_ && !(backlog_ && backlog_->pauses_reading);
}

void Connection::read() {
  const auto bytes = channel_.read(poller_.read_buffer());
  if (!bytes) return open() ? on_end() : drop();
  if (channel_.held() > 0) block();
  if (!bytes->empty() && open()) on_bytes(*bytes);
}

void Connection::flush() {
  if (!channel_.flush()) return drop();
  for (auto& pieces = backlog_->pieces; !pieces.empty(); pieces.pop_front()) {
    Bytes& piece = pieces.front();
    const ssize_t written = channel_.write(piece.view(), {});
    if (written == Channel::kEnded) return drop();
    poller_.traffic().sent_bytes += written;
    poller_.traffic().backlog_bytes -= written;
    backlog_->bytes -= written;
    piece = piece.slice(written);
    if (!piece.empty()) return;
  }
  if (channel_.held() > 0) return;
  backlog_.reset();
  if (state_ == State::flushing) linger();
  poller_.revisit(*this);
}

void Connection::queue_rest(ssize_t written, std::string_view head, const Bytes& body) {
  if (written == Channel::kEnded) return drop();
  poller_.traffic().sent_bytes += written;
  if (channel_.held() > 0) block();
  if (static_cast<size_t>(written) == head.size() + body.size()) return;

  const size_t of_head = std::min<size_t>(written, head.size());
  if (of_head < head.size()) queue(Bytes::copy(head.substr(of_head)));
  if (!body.empty()) queue(body.slice(written - of_head));
  if (backlog_->pieces.size() > kMaxWrites || backlog_->bytes > kMaxBacklogBytes) {
    ++poller_.traffic().dropped_readers;
    drop();
  }
  update_watch();
}

void Connection::block() {
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  update_watch();
}

void Connection::queue(Bytes piece) {
  block();
  backlog_->bytes += piece.size();
  poller_.traffic().backlog_bytes += piece.size();
  backlog_->pieces.push_back(std::move(piece));
  backlog_->pauses_reading |= backlog_->pieces.size() >= kPauseWrites;
}

void Connection::linger() {
  state_ = State::lingering;
  ++poller_.traffic().lingering;
  channel_.end_writing();
  poller_.set_deadline(*this, kLingerTime);
}

void Connection::update_watch() {
  if (state_ == State::gone) return;
  uint32_t events = EPOLLERR;
  if (reading()) events |= EPOLLIN;
  if (backlog_) events |= EPOLLOUT;
  if (!poller_.watch(*this, channel_.descriptor(), events)) drop();
}

}  // namespace duelcast::http
