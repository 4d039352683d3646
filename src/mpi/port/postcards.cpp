#include "mpi/port/postcards.hpp"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>

#include <mutex>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "mpi/port/listeners.hpp"
#include "protocol/postcard/post_office.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::port::postcards {
namespace {

using protocol::postcard::Address;
using protocol::postcard::PostOffice;

constexpr int kSocketBytes = 2 << 20;  // the system may give less
constexpr std::uint64_t kLargestWindow = 128 << 10;
constexpr std::uint64_t kWindowsInSocket = 4;
// More than the socket holds, so that only a flood is cut short.
constexpr int kMostInARow = 16 << 10;
constexpr Time kLongestLookAway = 100us;
constexpr int kSilencePerLookAway = 64;

constexpr int kPacketHeadBytes = 28;  // IP's and UDP's

std::atomic<int> own_socket = -1;

// The datagram that has been read and not yet delivered.
struct Tray {
  std::mutex mutex;
  std::atomic<bool> full = false;
  std::atomic<Time> next_look{};
  Time heard_at{};
  std::size_t size = 0;
  alignas(wire::kCacheLine) std::array<std::byte, 1 << 16> bytes{};

  bool fill() {
    if (full.load(std::memory_order_relaxed)) return true;
    const ssize_t count = recv(own_socket, bytes.data(), bytes.size(), 0);
    if (count < 0) return false;
    size = static_cast<std::size_t>(count);
    full.store(true, std::memory_order_relaxed);
    return true;
  }
};
constinit Tray tray;

std::mutex alarm_mutex;
int alarms = 0;

class Host final : public PostOffice::Host {
 public:
  MachineId machine_of(Rank rank) const override { return port::machine_of(rank); }
  bool is_heeded(Rank rank) const override { return !channel.page->shunned()[rank].load(); }
  Time lease_clock() const override { return read_clock() + channel.page->lease_offset.load(); }
  std::optional<Address> open() override;
  std::size_t datagram_bytes(const Address& to) override;
  PostOffice::Outcome send(const Address& to, std::span<const Bytes> parts,
                           std::size_t each) override;
  std::byte* begin_record(const wire::Header& header) override {
    return port::begin_record(header);
  }
  void end_record(bool urgent) override {
    urgent ? end_letter() : port::end_record();
    known_end = channel.outbox.position();
  }
  void deliver(Rank source, Bytes message) override {
    listeners.messages->on_message(source, message);
  }

  std::uint64_t known_end = 0;  // of the outbox
};

Host host;
PostOffice* office = nullptr;  // never destroyed: programs call MPI_Finalize from exit handlers

// Ranks that take turns on a core do better to share their worker's packets.
std::optional<Address> Host::open() {
  if (channel.page->pacing.crowded) return std::nullopt;
  Fd fresh(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_in place{.sin_family = AF_INET, .sin_addr = {channel.page->bound_ip}};
  socklen_t place_bytes = sizeof place;
  // The fragments of different datagrams can be joined by mistake, so there are none.
  const int whole = IP_PMTUDISC_DO;
  int room = kSocketBytes;
  socklen_t room_bytes = sizeof room;
  Address address{.ip = channel.page->public_ip};
  const int fd = fresh.get();
  if (!fresh || setsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &whole, sizeof whole) != 0 ||
      setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room) != 0 ||
      setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &room, sizeof room) != 0 ||
      getsockopt(fd, SOL_SOCKET, SO_RCVBUF, &room, &room_bytes) != 0 ||
      bind(fd, reinterpret_cast<sockaddr*>(&place), sizeof place) != 0 ||
      getsockname(fd, reinterpret_cast<sockaddr*>(&place), &place_bytes) != 0 ||
      getrandom(&address.token, sizeof address.token, 0) != sizeof address.token) {
    return std::nullopt;
  }
  const int yes = 1;
  setsockopt(fd, IPPROTO_UDP, UDP_GRO, &yes, sizeof yes);
  address.port = place.sin_port;
  address.window = std::min(room / kWindowsInSocket, kLargestWindow);
  own_socket = fresh.release();
  return address;
}

sockaddr_in place_of(const Address& address) {
  return {.sin_family = AF_INET,
          .sin_port = static_cast<in_port_t>(address.port),
          .sin_addr = {address.ip}};
}

std::size_t Host::datagram_bytes(const Address& to) {
  const Fd asker(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));  // connecting it sends nothing
  const sockaddr_in place = place_of(to);
  int mtu = 0;
  socklen_t bytes = sizeof mtu;
  if (asker && connect(asker.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) == 0) {
    getsockopt(asker.get(), IPPROTO_IP, IP_MTU, &mtu, &bytes);
  }
  return std::max(mtu - kPacketHeadBytes, 0);
}

PostOffice::Outcome Host::send(const Address& to, std::span<const Bytes> parts, std::size_t each) {
  std::array<iovec, 2 * protocol::postcard::kMostPieces> vectors;
  std::size_t total = 0;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    vectors[i] = {const_cast<std::byte*>(parts[i].data()), parts[i].size()};
    total += parts[i].size();
  }
  const auto cut = static_cast<std::uint16_t>(each);
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof cut)> control{};
  new (control.data()) cmsghdr{
      .cmsg_len = CMSG_LEN(sizeof cut), .cmsg_level = IPPROTO_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(&control[CMSG_LEN(0)], &cut, sizeof cut);
  sockaddr_in place = place_of(to);
  const msghdr datagrams{.msg_name = &place,
                         .msg_namelen = sizeof place,
                         .msg_iov = vectors.data(),
                         .msg_iovlen = parts.size(),
                         .msg_control = control.data(),
                         .msg_controllen = total > each ? control.size() : 0};
  if (sendmsg(own_socket, &datagrams, 0) >= 0) return PostOffice::Outcome::kSent;
  const bool too_long = errno == EMSGSIZE || errno == EINVAL || errno == EIO;
  return too_long ? PostOffice::Outcome::kTooLong : PostOffice::Outcome::kRefused;
}

void empty_tray() {
  office->on_datagrams(Bytes(tray.bytes).first(tray.size));
  tray.full.store(false, std::memory_order_relaxed);
  tray.next_look.store({}, std::memory_order_relaxed);
  wake_threads();  // one that sleeps may have been waiting for this
}

}  // namespace

void start() {
  const MachineId last = std::ranges::max(std::span(channel.page->machine_of(), world_size()));
  office = new PostOffice(channel.rank, last + 1, channel.mailbox->copies, host);
}

std::byte* begin(Rank receiver, std::size_t bytes) {
  if (std::exchange(host.known_end, channel.outbox.position()) != channel.outbox.position()) {
    office->prefer_letters();
  }
  return office->begin(receiver, bytes);
}

void end() { office->end(); }
void end_burst() { office->end_burst(); }

void begin_wait() {
  static Time paid_at{};
  end_burst();
  if (own_socket.load(std::memory_order_relaxed) < 0) return;
  if (const Time now = read_clock(); now - paid_at >= timing::kTick / 4) {
    paid_at = now;
    office->pay_debts();
  }
}

bool any_unread(Look look) {
  if (own_socket.load(std::memory_order_relaxed) < 0) return false;
  if (any_found()) return true;
  const Time now = read_clock();
  if (look == Look::kIfDue && now < tray.next_look.load(std::memory_order_relaxed)) return false;
  const std::unique_lock lock(tray.mutex, std::try_to_lock);
  if (!lock) return false;
  if (tray.next_look.load(std::memory_order_relaxed) == Time{}) tray.heard_at = now;
  const Time away = std::min((now - tray.heard_at) / kSilencePerLookAway, kLongestLookAway);
  tray.next_look.store(now + away, std::memory_order_relaxed);
  return tray.fill();
}

bool any_found() { return tray.full.load(std::memory_order_relaxed); }

void deliver_found() {
  const std::lock_guard lock(tray.mutex);
  if (any_found()) empty_tray();
}

void deliver_all() {
  if (own_socket < 0) return;
  const std::lock_guard lock(tray.mutex);
  for (int count = 0; count < kMostInARow && tray.fill(); ++count) empty_tray();
}

void deliver(const wire::Record& record) {
  if (office->follows_postcards(record)) deliver_all();
  office->on_record(record);
}

// Only while the rank sleeps, because every datagram for a socket in the set takes the set's lock.
// Without the alarm, the copies wake it.
Alarm::Alarm() : set_(own_socket >= 0) {
  if (!set_) return;
  const std::lock_guard lock(alarm_mutex);
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = channel.index}};
  epoll_ctl(channel.alarms, alarms++ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, own_socket, &event);
}

Alarm::~Alarm() {
  if (!set_) return;
  const std::lock_guard lock(alarm_mutex);
  if (--alarms == 0) epoll_ctl(channel.alarms, EPOLL_CTL_DEL, own_socket, nullptr);
}

}  // namespace tidelock::mpi::port::postcards
