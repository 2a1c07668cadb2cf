// Doubly linked lists whose elements unlink themselves when they are destroyed.
#pragma once

#include <boost/intrusive/list.hpp>

namespace tideline {

// A base class for elements. `Tag` tells the hooks apart if an element is in several lists.
template <typename Tag = void>
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename Element, typename Tag = void>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook<Tag>>,
                                             boost::intrusive::constant_time_size<false>>;

}  // namespace tideline
