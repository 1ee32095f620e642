#include "app/format_inquiry.h"

#include "contracts/messages/basics.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kAskFormatEvery = 1s;

// They need no fields: see FleetFormat.
struct AskFormat {
  static constexpr uint16_t kType = 40 | kNotice;
};
struct FormatTold {
  static constexpr uint16_t kType = 41 | kReply;
};

void ask_format(Node& node) {
  const Fleet& fleet = node.fleet();
  const std::vector<CellNumber> cells =
      fleet.homes().cells_near(fleet.homes().machine_of(node.id()), Role::stage);
  if (cells.empty()) return;
  for (const NodeId member : fleet.find_cell(cells.front())->members) node.send(member, AskFormat{});
}

}  // namespace

FormatInquiry::FormatInquiry(Node& node)
    : timer_(node, [this, &node] {
        ask_format(node);
        timer_.set_in(kAskFormatEvery);
      }) {
  node.on<FormatTold>([this](NodeId /*from*/, const FormatTold& /*told*/) { timer_.cancel(); });
  node.on<AskFormat>([&node](NodeId from, const AskFormat& /*ask*/) { node.send(from, FormatTold{}); });
  if (node.self().cell == 0) timer_.set_in(kAskFormatEvery);
}

}  // namespace duelcast
