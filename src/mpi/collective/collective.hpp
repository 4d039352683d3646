// Blocking collectives on plain bytes, for the library's own use: making communicators and windows.
// All take an intracommunicator unless they say otherwise, and throw Error when they cannot finish.
// As with any collective, a failure may show at some ranks and not at others.
#pragma once

#include <functional>
#include <type_traits>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi {
class Comm;
}

namespace tidelock::mpi::collective {

// Also takes an intercommunicator.
void barrier(Comm& comm);

void bcast(Comm& comm, MutableBytes data, int root);

// `all` has room for every rank's `mine`, which are equally long, in rank order.
void allgather(Comm& comm, Bytes mine, MutableBytes all);

// Computes inout = in OP inout, where `in` stands for lower ranks. Both are whole, aligned values.
using Combine = std::function<void(MutableBytes inout, Bytes in)>;

// Replaces `value` with the combination of every rank's. `combine` must be associative.
void allreduce(Comm& comm, MutableBytes value, const Combine& combine);

template <class T>
concept Plain = std::is_trivially_copyable_v<T>;

template <Plain T>
T bcast_value(Comm& comm, T value, int root) {
  bcast(comm, std::as_writable_bytes(std::span(&value, 1)), root);
  return value;
}

// `ranks` is the size of the communicator.
template <Plain T>
std::vector<T> allgather_value(Comm& comm, const T& mine, std::size_t ranks) {
  std::vector<T> all(ranks);
  allgather(comm, std::as_bytes(std::span(&mine, 1)), std::as_writable_bytes(std::span(all)));
  return all;
}

// `combine` is T(const T& lower, const T& higher).
template <Plain T, class F>
T allreduce_value(Comm& comm, T value, F combine) {
  allreduce(comm, std::as_writable_bytes(std::span(&value, 1)), [&](MutableBytes inout, Bytes in) {
    T& higher = *reinterpret_cast<T*>(inout.data());
    higher = combine(*reinterpret_cast<const T*>(in.data()), higher);
  });
  return value;
}

}  // namespace tidelock::mpi::collective
