#include "load/roads.h"

#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/wire.h"

namespace duelcast::load {

Roads::Roads(boost::asio::io_context& io, std::vector<Endpoint> parts, client::EdgeNumber own,
             Arrived arrived)
    : parts_(std::move(parts)), own_(parts_.at(own)), arrived_(std::move(arrived)), acceptor_(io) {
  if (own_.port() == 0) return;
  acceptor_ = boost::asio::ip::tcp::acceptor(io, own_);
  accept();
}

void Roads::accept() {
  acceptor_.async_accept([this](boost::system::error_code error, boost::asio::ip::tcp::socket socket) {
    if (error) throw boost::system::system_error(error, "cannot accept another part's viewers");
    read(incoming_.emplace_back(Road{std::move(socket)}));
    accept();
  });
}

void Roads::read(Road& road) {
  const auto take = [this, &road](boost::system::error_code ended, size_t /*size*/) {
    wire::Reader reader{std::string_view(road.waiting)};
    while (reader.rest().size() >= sizeof(uint32_t) &&
           reader.rest().size() >= sizeof(uint32_t) + wire::decode<uint32_t>(reader.rest())) {
      arrived_(reader.take(reader.get<uint32_t>()));
    }
    road.waiting.erase(0, road.waiting.size() - reader.rest().size());
    if (!ended) read(road);
  };
  async_read(road.socket, boost::asio::dynamic_buffer(road.waiting), boost::asio::transfer_at_least(1), take);
}

void Roads::send(client::EdgeNumber edge, std::string_view viewer) {
  const auto [place, is_new] =
      outgoing_.try_emplace(edge, Road{boost::asio::ip::tcp::socket(acceptor_.get_executor()), edge});
  Road& road = place->second;
  road.waiting.append(wire::encode(static_cast<uint32_t>(viewer.size()))).append(viewer);
  if (is_new) {
    road.socket.async_connect(parts_[edge], [this, &road](auto error) { write(road, error); });
    road.socket.set_option(boost::asio::ip::tcp::no_delay(true));
  } else if (!std::exchange(road.busy, true)) {
    post(acceptor_.get_executor(), [this, &road] { write(road, {}); });
  }
}

void Roads::write(Road& road, boost::system::error_code last) {
  if (last) {
    spdlog::warn("cannot send viewers to part {}: {}", road.edge + 1, last.message());
    parts_[road.edge] = {};
    return;
  }
  road.writing = std::exchange(road.waiting, {});
  road.busy = !road.writing.empty();
  if (!road.busy) return;
  async_write(road.socket, boost::asio::buffer(road.writing),
              [this, &road](boost::system::error_code error, size_t /*size*/) { write(road, error); });
}

}  // namespace duelcast::load
