// Messages and collectives. Here an operation is one round trip, one call or one time step.
#include "bench.hpp"
#include "payload.hpp"

namespace bench {
namespace {

// Every rank trades a payload with each of its four neighbours.
class Exchange {
 public:
  Exchange(const Settings& s, Meter& meter) : s_(s), meter_(meter) {}

  void operator()() {
    std::array<MPI_Request, 2 * std::size_t{kSides}> requests{};
    ++round_;
    for (int side = 0; side < kSides; ++side) {
      MPI_Irecv(in_[side].data(), in_[side].words(), MPI_UINT64_T, neighbour(s_, side ^ 1), side,
                MPI_COMM_WORLD, &requests[side]);
    }
    for (int side = 0; side < kSides; ++side) {
      out_[side].stamp(value(s_.rank, side));
      MPI_Isend(out_[side].data(), out_[side].words(), MPI_UINT64_T, neighbour(s_, side), side,
                MPI_COMM_WORLD, &requests[kSides + side]);
    }
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (int side = 0; side < kSides; ++side) {
      meter_.check(in_[side].holds(value(neighbour(s_, side ^ 1), side)));
    }
    meter_.count(neighbour(s_, 0), s_.bytes);
  }

 private:
  std::uint64_t value(int rank, int side) const {
    return pattern(s_.seed, rank * kSides + side, round_);
  }

  const Settings& s_;
  Meter& meter_;
  std::vector<Payload> out_{kSides, Payload(s_.bytes)};
  std::vector<Payload> in_{out_};
  std::uint64_t round_ = 0;
};

bool sums_right(const Settings& s, std::uint64_t round, Payload& part, Payload& sum) {
  const std::uint64_t unit = pattern(s.seed, 0, round);
  part.stamp(unit * (s.rank + 1));
  MPI_Allreduce(part.data(), sum.data(), sum.words(), MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  return sum.holds(unit * (std::uint64_t{1} * s.size * (s.size + 1) / 2));
}

}  // namespace

void messages(const Settings& s, Meter& meter) {
  const int last = s.size - 1;
  Payload out(s.bytes);
  Payload in(s.bytes);
  std::uint64_t round = 0;
  const auto send = [&](int to) {
    out.stamp(pattern(s.seed, s.rank, round));
    MPI_Send(out.data(), out.words(), MPI_UINT64_T, to, 0, MPI_COMM_WORLD);
  };
  const auto receive = [&](int from) {
    MPI_Recv(in.data(), in.words(), MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    meter.check(in.holds(pattern(s.seed, from, round)));
  };
  meter.run_in_step(s.rank == 0, [&] {
    ++round;
    if (s.rank == 0) {
      send(last);
      receive(last);
      meter.count(last, s.bytes);
    } else if (s.rank == last) {
      receive(0);
      send(0);
    }
  });
}

void exchange(const Settings& s, Meter& meter) {
  meter.run_in_step(s.rank == 0, Exchange(s, meter));
}

void time_step(const Settings& s, Meter& meter) {
  Exchange trade_halos(s, meter);
  Payload part(sizeof(std::uint64_t));
  Payload sum(sizeof(std::uint64_t));
  std::uint64_t round = 0;
  meter.run_in_step(s.rank == 0, [&] {
    trade_halos();
    meter.check(sums_right(s, ++round, part, sum));
  });
}

void barrier(const Settings& s, Meter& meter) {
  meter.run_in_step(s.rank == 0, [&] {
    MPI_Barrier(MPI_COMM_WORLD);
    meter.count(s.size - 1, 0);
  });
}

void allreduce(const Settings& s, Meter& meter) {
  Payload part(s.bytes);
  Payload sum(s.bytes);
  std::uint64_t round = 0;
  meter.run_in_step(s.rank == 0, [&] {
    meter.check(sums_right(s, ++round, part, sum));
    meter.count(s.size - 1, s.bytes);
  });
}

// Each rank is the root in turn.
void broadcast(const Settings& s, Meter& meter) {
  Payload payload(s.bytes);
  std::uint64_t round = 0;
  meter.run_in_step(s.rank == 0, [&] {
    const int root = static_cast<int>(++round % s.size);
    const std::uint64_t value = pattern(s.seed, root, round);
    if (s.rank == root) payload.stamp(value);
    MPI_Bcast(payload.data(), payload.words(), MPI_UINT64_T, root, MPI_COMM_WORLD);
    if (s.rank != root) meter.check(payload.holds(value));
    meter.count(s.size - 1, s.bytes);
  });
}

}  // namespace bench
