#include "load/ferry_line.h"

#include <poll.h>

#include "base/hash.h"
#include "base/wire.h"

namespace duelcast::load {
namespace {

constexpr size_t kShortestKept = 200;
constexpr uint32_t kShelves = 2048;

}  // namespace

void FerryLine::add(Label label, std::string_view bytes) {
  if (bytes.size() >= kShortestKept) {
    label.shelf = 1 + hash64(bytes) % kShelves;
    if (std::string& kept = sent_[label.shelf]; kept == bytes) {
      bytes = {};
    } else {
      kept = bytes;
    }
  }
  label.size = bytes.size();
  outgoing_.append(wire::encode(label)).append(bytes);
}

bool FerryLine::receive(const std::function<void(const Label&, std::string_view)>& take) {
  if (std::exchange(idle_, false)) return !gone_;
  std::array<char, 1 << 16> buffer;
  for (std::optional<size_t> size = buffer.size(); size == buffer.size();) {
    size = socket_->read(buffer);
    gone_ |= !size;
    incoming_.append(buffer.data(), size.value_or(0));
  }
  std::string_view rest = incoming_;
  while (rest.size() >= sizeof(Label)) {
    const auto label = wire::decode<Label>(rest.substr(0, sizeof(Label)));
    if (rest.size() < sizeof label + label.size) break;
    const std::string_view bytes = rest.substr(sizeof label, label.size);
    if (label.shelf != 0 && !bytes.empty()) received_[label.shelf] = bytes;
    take(label, label.shelf != 0 ? received_[label.shelf] : bytes);
    rest.remove_prefix(sizeof label + label.size);
  }
  incoming_.erase(0, incoming_.size() - rest.size());
  return !gone_;
}

void FerryLine::flush() {
  if (outgoing_.empty()) return;
  const std::optional<size_t> written = socket_->write(outgoing_);
  gone_ |= !written;
  outgoing_.erase(0, written.value_or(0));
}

void FerryLine::find_idle(std::span<FerryLine* const> lines) {
  std::vector<pollfd> asked;
  for (const FerryLine* line : lines) asked.push_back({line->socket_->descriptor(), POLLIN});
  if (asked.empty() || poll(asked.data(), asked.size(), 0) < 0) return;
  for (size_t i = 0; i < lines.size(); ++i) lines[i]->idle_ = asked[i].fd >= 0 && asked[i].revents == 0;
}

}  // namespace duelcast::load
