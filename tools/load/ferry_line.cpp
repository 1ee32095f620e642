#include "load/ferry_line.h"

#include "base/wire.h"

namespace duelcast::load {

void FerryLine::add(Label label, std::string_view bytes) {
  label.size = bytes.size();
  outgoing_.append(wire::encode(label)).append(bytes);
}

bool FerryLine::receive(const std::function<void(const Label&, std::string_view)>& take) {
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
    take(label, rest.substr(sizeof label, label.size));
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

}  // namespace duelcast::load
