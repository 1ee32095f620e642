#include "load/bad_link.h"

namespace duelcast::load {
namespace {

constexpr Duration kStepDownEvery = 2s;

}  // namespace

BadLink::BadLink(Context& context, client::WebSocket& socket, client::Viewer& viewer, check::Witness& witness)
    : context_(context),
      socket_(socket),
      viewer_(viewer),
      witness_(witness),
      alarm_(context.network, [this](Time now) { on_alarm(now); }) {}

void BadLink::make_slow(uint32_t bits_per_s) {
  slow_bytes_per_s_ = std::max(1.0, context_.scenario.viewers.slow_ratio * bits_per_s / 8);
  witness_.set_slow(slow_bytes_per_s_);
  witness_.set_impaired();
}

void BadLink::make_stalling(Duration phase) {
  witness_.set_impaired();
  stall_phase_ = phase;
  viewer_.keep_backlogs();
}

void BadLink::on_segment(Time now, bool bridge) {
  if (!std::exchange(begun_, true)) {
    if (stall_phase_) stall_turn_ = now + *stall_phase_;
    socket_.limit_reading(slow_bytes_per_s_);
    apply(now);
  }
  // A bridge counts as lag until the next segment shows the time that it has made up.
  const Duration lost = witness_.behind_by() + bridges_ * context_.scenario.media.segment();
  if (bridge) ++bridges_;
  if (slow_bytes_per_s_ != 0 && lost >= kStepDownEvery * (steps_down_ + 1)) step_down(now);
}

void BadLink::step_down(Time now) {
  ++steps_down_;
  Layout layout = viewer_.wanted_layout();
  if (layout.rung() == 0) return;
  --layout.size;
  viewer_.switch_to(now, layout, {now});
}

void BadLink::drop(Time now, Time until) {
  back_at_ = dropped() ? std::max(back_at_, until) : until;
  apply(now);
}

void BadLink::on_alarm(Time now) {
  if (now >= stall_turn_) {
    const Duration stall = std::min(context_.scenario.viewers.stall, kMishapPeriod);
    stalled_ = !stalled_;
    stall_turn_ += stalled_ ? stall : kMishapPeriod - stall;
  }
  const bool back = now >= back_at_;
  if (back) back_at_ = kNever;
  apply(now);
  if (back) viewer_.reconnect(now);
}

void BadLink::apply(Time now) {
  viewer_.set_stalled(now, stalled_ || dropped());
  witness_.set_stalled(now, stalled_ || dropped());
  steer_socket();
}

void BadLink::steer_socket() {
  socket_.set_silent(dropped());
  socket_.set_reading(!stalled_);
  alarm_.set(std::min(stall_turn_, back_at_));
}

}  // namespace duelcast::load
