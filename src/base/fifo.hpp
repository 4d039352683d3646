// A first-in, first-out queue that costs no memory while unused, and none per item once warm.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

namespace tidelock {

template <class T>
class Fifo : public boost::circular_buffer<T> {
 public:
  void push(T item) {
    if (this->full()) this->set_capacity(std::max<std::size_t>(4, 2 * this->capacity()));
    this->push_back(std::move(item));
  }
};

}  // namespace tidelock
