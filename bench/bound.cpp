// The least that the ensemble's model can cost: groups of 16 spread over 16 hosts, with the
// example's arithmetic and strips over bare TCP. There is no lock, answer, save or resending, and
// each thread runs many tiles. Give the same command to every host, each with its own --seat.
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <future>
#include <thread>

#include "base/address.hpp"
#include "base/clock.hpp"
#include "model/tile.hpp"

namespace {

using namespace ensemble;  // NOLINT(google-build-using-namespace)
using namespace tidelock;  // NOLINT(google-build-using-namespace)

constexpr int kAcross = 4;
constexpr int kSeats = kAcross * kAcross;
constexpr Time kDialLimit = 60s;

struct Settings {
  std::vector<std::string> hosts = std::vector<std::string>(kSeats, "127.0.0.1");
  std::vector<int> seats;
  int port = 9000;
  int threads = 1;
  int tiles = 64;
  int batch = 16;
  double round_ms = 0;
  double warm_up = 4;
  double seconds = 15;
  bool takes_pairs = false;
  bool is_alone = false;
  Model model{.group = kSeats};
};

Time from_seconds(double seconds) { return Time(static_cast<Time::rep>(seconds * 1e9)); }

Address resolve(const std::string& host, int port) {
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0)
    throw std::runtime_error("cannot resolve " + host);
  const Address address{address_of(found->ai_addr).ip, static_cast<std::uint16_t>(port)};
  freeaddrinfo(found);
  return address;
}

Fd new_socket() {
  Fd fd(checked(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  const int on = 1;
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return fd;
}

Fd listen_at(const Address& address) {
  Fd fd = new_socket();
  checked(call_with(bind, fd.get(), address), "bind");
  checked(listen(fd.get(), 1), "listen");
  return fd;
}

Fd dial(const Address& address) {
  for (const Time end = read_clock() + kDialLimit;; std::this_thread::sleep_for(20ms)) {
    Fd fd = new_socket();
    if (call_with(connect, fd.get(), address) == 0) return fd;
    if (read_clock() > end) throw std::runtime_error("nobody answers at " + to_string(address));
  }
}

// One thread's tiles, one of each member, and its connections to the four neighbouring hosts.
class Lane {
 public:
  Lane(const Settings& settings, int seat, int thread)
      : settings_(settings), coast_(settings.model) {
    const Tiling tiling(kSeats);
    const int x = seat % kAcross;
    const int y = seat / kAcross;
    parts_.reserve(settings.tiles);
    // Each member shifts the tiles on a torus, as in the example.
    for (int member = 0; member < settings.tiles; ++member) {
      const int index =
          (x + member) % kAcross + (y + member / kAcross + member) % kAcross * kAcross;
      parts_.push_back({Tile(coast_, Storm(coast_, 1, member), tiling, index)});
      parts_.back().colour = (index % kAcross + index / kAcross) % 2;
      for (const Side side : kSides) {
        if (tiling.neighbour(index, side) >= 0) parts_.back().sides.push_back(side);
      }
    }
    for (int field = 0; field < fields(); ++field)
      doubles_ += parts_[0].tile.strip_length(kWest, field);
    if (!settings.is_alone) open_links(x, y, thread);
    for (int member = 0; member < settings.tiles; ++member) post(member);
  }

  // Returns the tiles' steps in a second. It goes on a little longer, for the other hosts' sake.
  double run() {
    const Time start = read_clock() + from_seconds(settings_.warm_up);
    const Time end = start + from_seconds(settings_.seconds);
    std::int64_t steps = 0;
    for (Time now = read_clock(); now < end + (end - start) / 5; now = read_clock()) {
      const int stepped = step_some();
      if (now >= start && now < end) steps += stepped;
      if (!settings_.is_alone) exchange(stepped > 0);
      if (stepped < settings_.batch)
        std::this_thread::sleep_for(now + from_seconds(settings_.round_ms / 1e3) - read_clock());
    }
    return static_cast<double>(steps) / settings_.seconds;
  }

 private:
  struct Head {
    int member;
    int step;
  };
  struct Link {
    Fd socket;
    std::vector<char> in = std::vector<char>(4 << 20);
    std::size_t filled = 0;
    std::vector<char> out;
    std::size_t sent = 0;
  };
  struct Part {
    Tile tile;
    std::vector<Side> sides;
    int colour = 0;  // as on a chessboard
    int step = 0;
    // By the step's parity.
    std::array<std::size_t, 2> arrived{};
    std::array<std::array<std::vector<double>, 4>, 2> letters;
  };

  int fields() const { return static_cast<int>(coast_.layers.size()); }

  void open_links(int x, int y, int thread) {
    const auto address = [&](int across, int up, int which) {
      const int seat = across % kAcross + up % kAcross * kAcross;
      return resolve(settings_.hosts[seat], settings_.port + 2 * (thread * kSeats + seat) + which);
    };
    const Fd west = listen_at(address(x, y, 0));
    const Fd south = listen_at(address(x, y, 1));
    links_[kEast].socket = dial(address(x + 1, y, 0));
    links_[kNorth].socket = dial(address(x, y + 1, 1));
    links_[kWest].socket = Fd(checked(accept(west.get(), nullptr, nullptr), "accept"));
    links_[kSouth].socket = Fd(checked(accept(south.get(), nullptr, nullptr), "accept"));
  }

  void post(int member) {
    Part& part = parts_[member];
    letter_.resize(doubles_);
    for (const Side side : part.sides) {
      double* strip = letter_.data();
      for (int field = 0; field < fields(); ++field) {
        part.tile.copy_edge(side, field, strip);
        strip += part.tile.strip_length(side, field);
      }
      const Head head{member, part.step};
      if (settings_.is_alone) {
        take(side, head, letter_.data());
      } else {
        append(links_[side].out, &head, sizeof head);
        append(links_[side].out, letter_.data(), doubles_ * sizeof(double));
      }
    }
  }

  static void append(std::vector<char>& out, const void* data, std::size_t bytes) {
    const auto* first = static_cast<const char*>(data);
    out.insert(out.end(), first, first + bytes);
  }

  void take(Side side, const Head& head, const void* data) {
    Part& part = parts_.at(head.member);
    std::vector<double>& letter = part.letters.at(head.step % 2)[side];
    letter.resize(doubles_);
    std::memcpy(letter.data(), data, doubles_ * sizeof(double));
    ++part.arrived[head.step % 2];
  }

  int step_some() {
    int stepped = 0;
    for (int looked = 0; looked < settings_.tiles && stepped < settings_.batch; ++looked) {
      const int member = std::exchange(next_, (next_ + 1) % settings_.tiles);
      Part& part = parts_[member];
      const int steps = settings_.takes_pairs && part.step % 2 == part.colour ? 2 : 1;
      const auto has_come = [&](int step) { return part.arrived[step % 2] == part.sides.size(); };
      if (!has_come(part.step) || !has_come(part.step + steps - 1)) continue;
      for (int i = 0; i < steps; ++i) advance(member);
      stepped += steps;
    }
    return stepped;
  }

  void advance(int member) {
    Part& part = parts_[member];
    for (const Side side : part.sides) {
      const double* strip = part.letters[part.step % 2][side].data();
      for (int field = 0; field < fields(); ++field) {
        part.tile.fill_halo(side, field, strip);
        strip += part.tile.strip_length(side, field);
      }
    }
    part.arrived[part.step % 2] = 0;
    part.tile.advance(part.step++ % coast_.steps);
    post(member);
  }

  void exchange(bool has_work) {
    std::array<pollfd, 4> watched{};
    for (const Side side : kSides) {
      Link& link = links_[side];
      if (link.sent < link.out.size()) {
        const ssize_t count = send(link.socket.get(), &link.out[link.sent],
                                   link.out.size() - link.sent, MSG_NOSIGNAL | MSG_DONTWAIT);
        link.sent += std::max<ssize_t>(count, 0);
      }
      if (link.sent == link.out.size()) link.out.clear(), link.sent = 0;
      watched[side].fd = link.socket.get();
      watched[side].events = link.out.empty() ? POLLIN : POLLIN | POLLOUT;
    }
    poll(watched.data(), watched.size(), has_work ? 0 : 100);
    for (const Side side : kSides) {
      while (watched[side].revents != 0 && receive(side)) {
      }
    }
  }

  bool receive(Side side) {
    Link& link = links_[side];
    const ssize_t count =
        recv(link.socket.get(), &link.in[link.filled], link.in.size() - link.filled, MSG_DONTWAIT);
    if (count <= 0) return false;
    link.filled += count;
    const std::size_t bytes = sizeof(Head) + doubles_ * sizeof(double);
    std::size_t read = 0;
    for (Head head{}; link.filled - read >= bytes; read += bytes) {
      std::memcpy(&head, &link.in[read], sizeof head);
      take(side, head, &link.in[read + sizeof head]);
    }
    link.filled -= read;
    std::memmove(link.in.data(), link.in.data() + read, link.filled);
    return true;
  }

  const Settings& settings_;
  const Coast coast_;
  std::vector<Part> parts_;
  std::array<Link, 4> links_;
  std::size_t doubles_ = 0;  // in a letter
  std::vector<double> letter_;
  int next_ = 0;
};

void describe(CLI::App& app, Settings& s) {
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", s.hosts, "The 16 hosts, in the order of their seats")
      ->delimiter(',')
      ->expected(kSeats);
  app.add_option("--seat", s.seats, "This host's place among them; without it, all run here")
      ->check(CLI::Range(0, kSeats - 1));
  app.add_option("--port", s.port, "The first of 32 ports for each thread")
      ->check(CLI::Range(1024, 60000));
  app.add_option("--threads", s.threads, "For each seat; one for each of the host's cores")
      ->check(CLI::Range(1, 128));
  app.add_option("--tiles", s.tiles, "For each thread")->check(CLI::PositiveNumber);
  app.add_option("--tile", s.model.tile, "Cells along each side of a tile")
      ->check(CLI::Range(8, 1024));
  app.add_flag("--noise", s.model.noise, "As for the example");
  app.add_option("--batch", s.batch, "The most steps between two sends")
      ->check(CLI::PositiveNumber);
  app.add_option("--round", s.round_ms, "Milliseconds between two sends, unless the batch is full")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--warm-up", s.warm_up, "Seconds that do not count")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", s.seconds, "Seconds that count")->check(CLI::PositiveNumber);
  app.add_flag("--pairs", s.takes_pairs, "Take two steps while a tile is in the cache");
  app.add_flag("--alone", s.is_alone, "Send nothing, to time the arithmetic");
}

}  // namespace

int main(int argc, char** argv) try {
  Settings settings;
  CLI::App app("The ensemble's arithmetic and strips over bare TCP");
  describe(app, settings);
  CLI11_PARSE(app, argc, argv);
  if (settings.seats.empty()) {
    for (int seat = 0; seat < kSeats; ++seat) settings.seats.push_back(seat);
  }
  std::vector<std::future<double>> rates;
  for (const int seat : settings.seats) {
    for (int thread = 0; thread < settings.threads; ++thread) {
      rates.push_back(std::async(std::launch::async, [&, seat, thread] {
        try {
          return Lane(settings, seat, thread).run();
        } catch (const std::exception& error) {
          fmt::print(stderr, "seat {}: {}\n", seat, error.what());
          std::_Exit(1);  // the other threads may be waiting for this one
        }
      }));
    }
  }
  double sum = 0;
  for (std::future<double>& rate : rates) sum += rate.get();
  // A member's step is one on each seat, so every host gives the rate of all 16.
  fmt::print("{{\"steps_per_second\": {:.1f}}}\n",
             sum / static_cast<double>(settings.seats.size()));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
