/* Carries grouplog.h over Node-API. src/native.ts is its only user, and declares its functions. */
#define _XOPEN_SOURCE 700
#include <node_api.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

#include "grouplog.h"

/* The way back to one JavaScript thread. A worker can end while methods are running, so each of them holds a reference. */
typedef struct {
	pthread_mutex_t mutex;
	napi_threadsafe_function listener; /* NULL once the thread has ended */
	size_t references;
} mailbox;

typedef struct {
	mailbox *box;
	double id;
	grouplog_reply reply;
} job;

static void unlock_and_drop(mailbox *box) {
	size_t left = --box->references;
	pthread_mutex_unlock(&box->mutex);
	if (left == 0) {
		pthread_mutex_destroy(&box->mutex);
		free(box);
	}
}

static void discard(job *j) {
	grouplog_release(j->reply.handle);
	grouplog_free(j->reply.data);
	free(j);
}

static void finished(void *context, grouplog_reply reply) {
	job *j = context;
	mailbox *box = j->box;
	j->reply = reply;
	pthread_mutex_lock(&box->mutex);
	bool queued = box->listener && napi_call_threadsafe_function(box->listener, j, napi_tsfn_nonblocking) == napi_ok;
	unlock_and_drop(box);
	if (!queued) discard(j);
}

static void thread_ends(void *data) {
	mailbox *box = data;
	pthread_mutex_lock(&box->mutex);
	box->listener = NULL;
	unlock_and_drop(box);
}

/* The payload is undefined if it is too large for JavaScript. */
static napi_value payload_of(napi_env env, grouplog_reply reply) {
	napi_value payload;
	napi_status status = reply.status == GROUPLOG_BYTES ? napi_create_buffer_copy(env, reply.size, reply.data, NULL, &payload)
	                                                    : napi_create_string_utf8(env, reply.data, reply.size, &payload);
	if (status != napi_ok) napi_get_undefined(env, &payload);
	return payload;
}

static void deliver(napi_env env, napi_value listener, void *context, void *data) {
	(void)context;
	job *j = data;
	if (env) {
		napi_value receiver, arguments[4];
		napi_get_undefined(env, &receiver);
		napi_create_double(env, j->id, &arguments[0]);
		napi_create_int32(env, j->reply.status, &arguments[1]);
		napi_create_double(env, (double)j->reply.handle, &arguments[2]);
		arguments[3] = payload_of(env, j->reply);
		if (napi_call_function(env, receiver, listener, 4, arguments, NULL) == napi_ok) j->reply.handle = 0;
	}
	discard(j);
}

typedef struct {
	mailbox *box;
	double handle, id, canceller;
	char method[32];
	void *request;
	size_t size;
} invocation;

/* Reads (handle, method, request, id, canceller), or as many of those as were given. */
static invocation invocation_of(napi_env env, napi_callback_info info) {
	invocation in = {0};
	size_t count = 5;
	napi_value arguments[5];
	napi_get_cb_info(env, info, &count, arguments, NULL, (void **)&in.box);
	napi_get_value_double(env, arguments[0], &in.handle);
	if (count > 2) {
		napi_get_value_string_utf8(env, arguments[1], in.method, sizeof in.method, NULL);
		napi_get_buffer_info(env, arguments[2], &in.request, &in.size);
	}
	if (count > 3) napi_get_value_double(env, arguments[3], &in.id);
	if (count > 4) napi_get_value_double(env, arguments[4], &in.canceller);
	return in;
}

static napi_value start(napi_env env, napi_callback_info info) {
	invocation in = invocation_of(env, info);
	job *j = malloc(sizeof *j);
	if (!j) {
		napi_throw_error(env, NULL, "out of memory");
		return NULL;
	}
	*j = (job){.box = in.box, .id = in.id};
	pthread_mutex_lock(&in.box->mutex);
	in.box->references++;
	pthread_mutex_unlock(&in.box->mutex);
	grouplog_start((grouplog_handle)in.handle, in.method, in.request, in.size, (grouplog_handle)in.canceller, finished, j);
	return NULL;
}

static napi_value canceller(napi_env env, napi_callback_info info) {
	(void)info;
	napi_value handle;
	napi_create_double(env, (double)grouplog_canceller(), &handle);
	return handle;
}

static napi_value call(napi_env env, napi_callback_info info) {
	invocation in = invocation_of(env, info);
	grouplog_reply reply = grouplog_call((grouplog_handle)in.handle, in.method, in.request, in.size, 0);
	napi_value result, status, handle;
	napi_create_array(env, &result);
	napi_create_int32(env, reply.status, &status);
	napi_create_double(env, (double)reply.handle, &handle);
	napi_set_element(env, result, 0, status);
	napi_set_element(env, result, 1, handle);
	napi_set_element(env, result, 2, payload_of(env, reply));
	grouplog_free(reply.data);
	return result;
}

static napi_value release(napi_env env, napi_callback_info info) {
	grouplog_release((grouplog_handle)invocation_of(env, info).handle);
	return NULL;
}

static void close_tablet(napi_env env, void *handle, void *hint) {
	(void)env, (void)hint;
	grouplog_free(grouplog_call((grouplog_handle)(uintptr_t)handle, "close", NULL, 0, 0).data);
}

/* own(handle) returns a value that closes the tablet when it is collected, or when its thread ends. */
static napi_value own(napi_env env, napi_callback_info info) {
	napi_value owner;
	napi_create_external(env, (void *)(uintptr_t)invocation_of(env, info).handle, close_tablet, NULL, &owner);
	return owner;
}

static napi_value keep_alive(napi_env env, napi_callback_info info) {
	invocation in = invocation_of(env, info);
	if (in.box->listener) (in.handle ? napi_ref_threadsafe_function : napi_unref_threadsafe_function)(env, in.box->listener);
	return NULL;
}

static pthread_once_t children_once = PTHREAD_ONCE_INIT;
static bool children_watched;

#ifdef _WIN32 /* It has no signals. */
static void protect_stacks(void) {}
static void watch_children(void) { children_watched = true; }
#else
/* Go code runs on small stacks, which a signal's handler overruns unless it has SA_ONSTACK. Node installs its handlers without. */
static void protect_stacks(void) {
	for (int number = 1; number < 32; number++) {
		struct sigaction action;
		if (sigaction(number, NULL, &action) == 0 && action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && !(action.sa_flags & SA_ONSTACK)) {
			action.sa_flags |= SA_ONSTACK;
			sigaction(number, &action, NULL);
		}
	}
}

/* From libuv's stable interface, which Node exports and the headers of Node-API leave out. */
enum { UV_SIGNAL = 16 };
size_t uv_loop_size(void);
size_t uv_handle_size(int type);
int uv_loop_init(void *loop);
int uv_signal_init(void *loop, void *handle);
int uv_signal_start(void *handle, void (*callback)(void *, int), int number);

static void ignore(void *handle, int number) { (void)handle, (void)number; }

/* libuv installs its handler for a signal's first watcher, which for SIGCHLD comes unannounced with a child process, on any thread.
 * So this is the first, for good, on a loop that never runs. */
static void watch_children(void) {
	void *loop = malloc(uv_loop_size()), *watcher = malloc(uv_handle_size(UV_SIGNAL));
	children_watched = loop && watcher && uv_loop_init(loop) == 0 && uv_signal_init(loop, watcher) == 0 && uv_signal_start(watcher, ignore, SIGCHLD) == 0;
}
#endif

static napi_value protect(napi_env env, napi_callback_info info) {
	(void)env, (void)info;
	protect_stacks();
	return NULL;
}

/* connect(listener) returns the other functions. */
static napi_value connect_listener(napi_env env, napi_callback_info info) {
	size_t count = 1;
	napi_value listener, name, functions;
	napi_get_cb_info(env, info, &count, &listener, NULL, NULL);
	napi_create_string_utf8(env, "grouplog", NAPI_AUTO_LENGTH, &name);
	mailbox *box = calloc(1, sizeof *box);
	if (!box || napi_create_threadsafe_function(env, listener, NULL, name, 0, 1, NULL, NULL, NULL, deliver, &box->listener) != napi_ok) {
		free(box);
		napi_throw_error(env, NULL, "cannot listen to the grouplog library");
		return NULL;
	}
	pthread_mutex_init(&box->mutex, NULL);
	box->references = 1;
	napi_unref_threadsafe_function(env, box->listener);
	/* Hooks run newest first, so this one runs before Node frees the listener. */
	napi_add_env_cleanup_hook(env, thread_ends, box);
	napi_property_descriptor properties[] = {
		{.utf8name = "start", .method = start, .data = box},
		{.utf8name = "call", .method = call, .data = box},
		{.utf8name = "release", .method = release, .data = box},
		{.utf8name = "canceller", .method = canceller, .data = box},
		{.utf8name = "own", .method = own, .data = box},
		{.utf8name = "protect", .method = protect},
		{.utf8name = "keepAlive", .method = keep_alive, .data = box},
	};
	napi_create_object(env, &functions);
	napi_define_properties(env, functions, sizeof properties / sizeof *properties, properties);
	return functions;
}

NAPI_MODULE_INIT() {
	if (grouplog_abi_version() != GROUPLOG_ABI_VERSION) {
		napi_throw_error(env, NULL, "the grouplog library is of another version than this package");
		return NULL;
	}
	pthread_once(&children_once, watch_children);
	if (!children_watched) {
		napi_throw_error(env, NULL, "cannot watch for the signals of child processes");
		return NULL;
	}
	protect_stacks();
	napi_property_descriptor property = {.utf8name = "connect", .method = connect_listener};
	napi_define_properties(env, exports, 1, &property);
	return exports;
}
