#include "mpi/port/withdrawals.hpp"

#include <set>

#include "mpi/port/channel.hpp"
#include "mpi/port/reserve.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::WithdrawalList;

auto& withdrawn = *new std::set<std::uint64_t>;

void read_withdrawals() {
  WithdrawalList& list = channel.mailbox->withdrawals;
  const std::uint64_t begun = list.begun.load();
  for (std::uint64_t read = list.read.load(); read < begun; list.read.store(++read)) {
    if (list.listed.load() == read) {
      call_engine();
      wait_for_engine([&] { return list.listed.load() > read; });
    }
    const std::uint64_t offer = list.offers[read % WithdrawalList::kPlaces];
    if (offer != WithdrawalList::kNoOffer) without_fail([&] { withdrawn.insert(offer); });
  }
}

}  // namespace

void withdraw_offer(Rank receiver, std::uint64_t offer) {
  post(receiver, wire::WithdrawOffer{offer});
  hurry();
}

bool is_withdrawn(std::uint64_t offer) {
  read_withdrawals();
  return withdrawn.contains(offer);
}

void forget_withdrawn(std::uint64_t offer) {
  read_withdrawals();
  withdrawn.erase(offer);
}

Matching::Matching(std::uint64_t offer) { channel.mailbox->withdrawals.matching.store(offer); }

Matching::~Matching() {
  channel.mailbox->withdrawals.matching.store(WithdrawalList::kNoOffer, std::memory_order_release);
}

}  // namespace tidelock::mpi::port
