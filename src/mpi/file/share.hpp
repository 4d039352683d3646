// Combines a value of every rank's, as a step of a collective routine.
#pragma once

#include "mpi/collective/algorithm/whole_group.hpp"

namespace tidelock::mpi::file {

// T has add(const T& lower).
template <class T>
collective::Routine share(collective::Exchange& exchange, T& value) {
  const collective::Fold fold{
      [](MutableBytes higher, Bytes lower) {
        reinterpret_cast<T*>(higher.data())->add(*reinterpret_cast<const T*>(lower.data()));
      },
      sizeof value};
  const MutableBytes bytes = std::as_writable_bytes(std::span(&value, 1));
  collective::Routine routine = collective::whole_group::allreduce(exchange, fold, bytes, bytes);
  co_await routine;
}

}  // namespace tidelock::mpi::file
