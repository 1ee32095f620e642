#include "ingest/transcoder/transcoded_source.h"

#include "ingest/media/source.h"

namespace duelcast::ingest {

TranscodedSource::Surroundings::Surroundings(Node& node, Post post)
    : node_(node),
      post_(std::move(post)),
      losses_(node.metrics().counter("ingest_losses_total", "Losses that SRT could not repair")),
      sound_gaps_(
          node.metrics().counter("ingest_sound_gaps_total", "Times that a sender's sound broke off on air")),
      frames_left_out_(node.metrics().counter("ingest_frames_left_out_total",
                                              "Frames that were given up for want of CPU")),
      frames_decoded_(
          node.metrics().counter("ingest_frames_decoded_total", "Frames of senders that were decoded")) {}

TranscodedSource::~TranscodedSource() {
  if (surroundings_.winding_up_) return;
  surroundings_.node_.world().work(
      Workers::bulk, [threads = std::move(transcoder_)]() mutable { threads.reset(); }, [] {});
}

void TranscodedSource::open(Listener& listener) {
  listener_ = &listener;
  is_open_ = std::make_shared<bool>();
  const auto pass_on = [this, post = surroundings_.post_,
                        open = std::weak_ptr(is_open_)](transcoding::Report report) {
    post([this, open, report = std::move(report)] {
      if (!open.expired()) std::visit([this](const auto& each) { take(each); }, report);
    });
  };
  try {
    transcoder_ = std::make_shared<Transcoder>(pipe_, format_, pass_on);
    pulse();
  } catch (const std::system_error& error) {
    pass_on(Error{Code::overloaded, std::string("this ingest node cannot take the stream: ") + error.what()});
  }
}

void TranscodedSource::start(uint64_t output, const Media& media) {
  began_[output] = now();
  transcoder_->order(transcoding::Start{output, media});
}

void TranscodedSource::advise(uint64_t output, const Advice& advice) {
  transcoder_->order(transcoding::Advice{output, static_cast<uint8_t>(advice.rung), advice.spare.count(),
                                         advice.offset, advice.permit});
}

void TranscodedSource::stop(uint64_t output) {
  began_.erase(output);
  transcoder_->order(transcoding::Stop{output});
}

void TranscodedSource::close(const Error& why) {
  is_open_.reset();
  pipe_->close(why);
  if (transcoder_) transcoder_->stop();
}

Duration TranscodedSource::silence() const {
  return now() - std::max(transcoder_->heard(), pipe_->answered());
}

Time TranscodedSource::now() const { return steady_now(); }

void TranscodedSource::pulse() {
  constexpr Duration kEvery = 250ms;
  // Pulses are counted and not timed, so that a pause of the whole machine ends no stream.
  constexpr int kMostUnanswered = 10s / kEvery;
  // All of a node's senders share one wake-up.
  pulse_.set_in(kEvery * 3 / 2 - (now().time_since_epoch() + kEvery / 2) % kEvery);
  ++unanswered_pulses_;
  if (unanswered_pulses_ > kMostUnanswered) return transcoder_->stop();
  pipe_->check_on_sender();
  // While her bytes come, the transcoder needs no other sign of her.
  if (now() < transcoder_->heard() + kEvery && unanswered_pulses_ % (1s / kEvery) != 0) return;
  transcoder_->order(transcoding::Pulse{(now() - pipe_->answered()).count()});
}

void TranscodedSource::take(const transcoding::Made& made) {
  const auto found = began_.find(made.encoder);
  if (found == began_.end() || static_cast<size_t>(made.hindrance) >= kHindrances.size()) return;
  const Time began = found->second;
  const auto at = [&](uint64_t us) {
    return began + Duration(std::min<uint64_t>(us, (now() - began).count()));
  };
  listener_->on_chunk(made.encoder, {made.number, at(made.oldest_us), made.chunk, made.hindrance, made.permit,
                                     at(made.sound_us), made.is_dated});
}

void TranscodedSource::take(const transcoding::Counts& counts) {
  if (!transcoder_->is_reader_stuck()) unanswered_pulses_ = 0;
  surroundings_.losses_ += counts.losses;
  surroundings_.sound_gaps_ += counts.sound_gaps;
  surroundings_.frames_left_out_ += counts.frames_left_out;
  surroundings_.frames_decoded_ += counts.frames_decoded;
}

}  // namespace duelcast::ingest
