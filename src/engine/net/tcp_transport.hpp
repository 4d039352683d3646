// Carries each link's frames on its TCP connection, from whichever thread has them. Streams opens
// and replaces the connections. Frames that bypass them are polled for along with them.
#pragma once

#include "base/fd.hpp"
#include "engine/net/frame_datagrams.hpp"
#include "engine/net/tcp_state.hpp"
#include "protocol/data/data_path.hpp"
#include "protocol/link/reassembly.hpp"

namespace tidelock::engine {

using protocol::LinkId;

class TcpTransport final : public protocol::Transport {
 public:
  static constexpr int kMostEvents = 64;

  enum class State : std::uint8_t {
    kNone,
    kOpen,
    kBroken,
    kClosed,  // in order, by the other end
  };

  // `needs_care` is told, on any thread, of a link that has frames and no connection, or whose
  // connection has ended. It may not call back. The connections are dealt into the sets of
  // `datagrams` by their link indexes, so that each tends to stay with one core.
  TcpTransport(const Directory& directory, FrameDatagrams datagrams,
               std::function<void(LinkId)> needs_care);
  ~TcpTransport();

  std::size_t send(LinkId link, std::span<const Bytes> frames) override;
  protocol::DatagramTerms datagram_terms(std::uint32_t link_index) const override;
  bool send_datagram(LinkId link, std::uint16_t port, Bytes frame) override {
    return datagrams_.send(link, port, frame);
  }
  void add_machines(std::size_t total) override { table_.grow_to(total * links_per_peer_); }

  std::size_t sets() const { return sets_.size(); }
  // Serves up to `most` ready connections of a set. Returns whether there were any.
  bool poll(protocol::DataPath& data, protocol::Turn& turn, std::size_t set, int most);
  // Sleeps until a connection is ready or `bell`, an eventfd, is rung. Returns a set to poll.
  std::optional<std::size_t> listen(int bell, Time limit);

  // The rest is for one thread. An empty socket leaves the link without a connection.
  void replace(LinkId link, Fd socket);
  void reset_all_on_close(std::optional<MachineId> only_to = {});
  State state(LinkId link);
  TcpState health(LinkId link);
  bool is_within_frame(LinkId link) { return connection(link).is_within_frame; }
  // Takes in what has arrived, as a peer's final records.
  void read_all(protocol::DataPath& data, protocol::Turn& turn, LinkId link);
  // Frees the buffers of connections that have brought nothing lately.
  void tick(Time now);

 private:
  struct Connection {
    LinkId id;
    Fd socket;  // changed only under both mutexes

    std::atomic<int> visits = 0;  // by threads that found it ready
    Mutex reading;
    protocol::Reassembly input;
    bool used = false;
    std::atomic<bool> is_within_frame = false;  // as `input` is, for those that hold a link's mutex

    alignas(wire::kCacheLine) Mutex writing;
    State state = State::kNone;
    Buffer remainder;  // of a frame that the socket took in part
    bool blocked = false;
    bool complained = false;
  };

  Connection& connection(LinkId link);
  Connection* find(LinkId link) const {
    return table_[link.peer * links_per_peer_ + link.link_index].load();
  }
  std::size_t write(Connection& connection, std::span<const Bytes> pieces);
  void end(Connection& connection, State state);
  void watch(Connection& connection, int operation);
  void serve(protocol::DataPath& data, protocol::Turn& turn, Connection& connection,
             std::uint32_t events);
  bool read(protocol::DataPath& data, protocol::Turn& turn, Connection& connection);

  const std::uint32_t links_per_peer_;
  const std::function<void(LinkId)> needs_care_;
  const FrameDatagrams datagrams_;
  std::vector<Fd> sets_;  // of epoll
  Time trimmed_at_{};
  Table<std::atomic<Connection*>> table_;
  Mutex table_mutex_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace tidelock::engine
