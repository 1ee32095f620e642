#include "crowd.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <deque>

#include "base/descriptor.h"
#include "base/hash.h"
#include "client/net/network.h"
#include "client/net/polled_socket.h"
#include "client/net/upgrade.h"
#include "common/media/synthetic/frames.h"
#include "common/media/tracks.h"
#include "demo/gateway.h"
#include "load/random.h"

namespace duelcast::bench {
namespace {

constexpr size_t kThreads = 8;
constexpr Duration kArrival = 3s;
constexpr Duration kPollEvery = 2ms;

void require(bool holds, const char* problem) {
  if (!holds) throw std::runtime_error(problem);
}

// The first copy of a segment is verified frame by frame, and the others must have its hash.
class Inspector {
 public:
  explicit Inspector(const Media& media) : media_(media) {}

  Index inspect(Layout expected, std::string_view segment) {
    wire::Reader reader(segment);
    require(reader.get<uint8_t>() == Segment::kType, "a viewer got something other than a segment");
    require(reader.get<Layout>() == expected, "a segment has the wrong layout");
    const auto index = reader.get<Index>();
    const uint64_t hash = hash64(segment);
    const auto [known, added] = hashes_.try_emplace({expected, index}, hash);
    require(known->second == hash, "two copies of a segment differ");
    if (added) {
      const auto whole = wire::decode<Segment>(Bytes::copy(segment.substr(1)));
      synthetic::verify_mixed_track(media_, expected, whole.header, whole.tracks.at(0).data.view(),
                                    [](const synthetic::MixedFrame& /*frame*/) {});
    }
    return index;
  }

 private:
  Media media_;
  absl::flat_hash_map<std::pair<Layout, Index>, uint64_t> hashes_;
};

}  // namespace

class Crowd::Thread {
 public:
  Thread(Crowd& crowd, Service service, std::vector<Layout> layouts)
      : crowd_(crowd),
        service_(std::move(service)),
        layouts_(std::move(layouts)),
        inspector_(service_.media) {}

  void run() {
    const Time start = client::steady_now();
    while (!crowd_.stopping_) {
      const Time now = client::steady_now();
      while (viewers_.size() < layouts_.size() &&
             start + kArrival * viewers_.size() / layouts_.size() <= now) {
        connect(now);
      }
      for (; !ticks_.empty() && ticks_.begin()->first <= now;) {
        auto tick = ticks_.extract(ticks_.begin());
        tick.mapped()->tick(crowd_.resting_);
        tick.key() += service_.media.segment();
        ticks_.insert(std::move(tick));
      }
      vote(now);
      if (!read()) std::this_thread::sleep_for(kPollEvery);
    }
  }

 private:
  struct Viewer : Talk::Line {
    Viewer(Thread& thread, Layout layout)
        : thread(thread),
          layout(layout),
          stream(thread.address_, *thread.tls_,
                 {.spread = tools::random_number(), .source = thread.service_.source}),
          talk(thread.service_.talk(layout)) {}

    void tick(bool rests) {
      if (std::exchange(resting, rests) && !rests) next.reset();
      if (!unsent.empty()) send({});
      rests ? talk->rest(*this) : talk->tick(*this);
    }
    // Only a handshake leaves anything unsent.
    void send(std::string_view bytes) override {
      unsent += bytes;
      const std::optional<size_t> size = stream.write(unsent);
      require(size.has_value(), "a viewer could not send");
      unsent.erase(0, *size);
    }
    void got_segment(std::string_view segment) override {
      const Index index = thread.inspector_.inspect(layout, segment);
      require(std::exchange(next, index + 1).value_or(index) == index, "a run has a gap");
      ++thread.crowd_.segments_;
    }
    void got_message(std::string_view message) override {
      if (message.at(0) == Segment::kType) got_segment(message);
      if (message[0] != protocol::VoteAnswers::kType) return;
      for (const auto& [tag, answer] : wire::decode<protocol::VoteAnswers>(message.substr(1)).items) {
        require(answer.verdict == Verdict::counted, "a vote was not counted");
        ++thread.crowd_.answers_;
      }
    }
    void vote(load::Random& random) {
      if (!talk->seated()) return;
      const protocol::CastVote vote{++tag, thread.service_.battle, {random.next(), random.next()}};
      std::string frame;
      client::append_masked_frame(frame, Opcode::binary, protocol::encode(vote), random.next());
      send(frame);
    }

    Thread& thread;
    Layout layout;
    client::PolledSocket stream;
    std::unique_ptr<Talk> talk;
    std::optional<Index> next;
    std::string unsent;
    uint16_t tag = 0;
    bool resting = false;
  };

  void connect(Time now) {
    Viewer& viewer = viewers_.emplace_back(*this, layouts_[viewers_.size()]);
    epoll_event event{EPOLLIN, {&viewer}};
    require(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, viewer.stream.descriptor(), &event) == 0, "epoll is full");
    ticks_.emplace(now + kPollEvery, &viewer);
  }

  void vote(Time now) {
    const double seconds = to_seconds(now - std::exchange(voted_, now));
    for (votes_due_ += seconds * crowd_.votes_per_s_ * static_cast<double>(viewers_.size()); votes_due_ >= 1;
         --votes_due_)
      viewers_[random_.below(viewers_.size())].vote(random_);
  }

  // Returns whether more may be waiting.
  bool read() {
    std::array<epoll_event, 256> events;
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int i = 0; i < count; ++i) {
      Viewer& viewer = *static_cast<Viewer*>(events[i].data.ptr);
      for (bool more = true; more;) {
        const std::optional<size_t> size = viewer.stream.read(buffer_);
        require(size.has_value(), "a viewer lost its connection");
        if (*size > 0) viewer.talk->received(viewer, std::span(buffer_).first(*size));
        more = *size > 0 && viewer.stream.reads_in_records();
      }
      if (!viewer.unsent.empty()) viewer.send({});
    }
    return count == std::ssize(events);
  }

  Crowd& crowd_;
  Service service_;
  std::vector<Layout> layouts_;
  Inspector inspector_;
  client::Address address_{.host = service_.endpoint.address().to_string(),
                           .endpoint = service_.endpoint,
                           .tls = !service_.certificate.empty()};
  TlsContext tls_ = client_tls(service_.certificate);
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::deque<Viewer> viewers_;
  std::multimap<Time, Viewer*> ticks_;
  load::Random random_{tools::random_number()};
  Time voted_ = client::steady_now();
  double votes_due_ = 0;
  std::vector<char> buffer_ = std::vector<char>(256 * 1024);
};

Crowd::Crowd(const Service& service, size_t viewers) {
  const load::Odds odds = load::Odds::skewed(kRenditions, 1.0);
  load::Random random(tools::random_number());
  std::array<std::vector<Layout>, kThreads> layouts;
  for (size_t i = 0; i < viewers; ++i) {
    layouts[i % kThreads].push_back(layout_of(i < kRenditions ? i : odds.draw(random)));
  }
  for (const std::vector<Layout>& share : layouts) {
    threads_.push_back(std::async(std::launch::async, [this, service, share] {
      // Two crowds have more sockets than one table of descriptors may hold.
      close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE);
      Thread(*this, service, share).run();
    }));
  }
}

uint64_t Crowd::segments() {
  for (std::future<void>& thread : threads_) {
    if (thread.wait_for(0s) == std::future_status::ready) thread.get();
  }
  return segments_;
}

}  // namespace duelcast::bench
